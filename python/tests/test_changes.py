"""The change feed and the listing of members."""

import time

import pytest

from stitchgraph import ChangeEvent, StitchgraphError


def test_feed_names_the_members_of_a_flagged_component(client, create_key):
    account, card, ring = map(create_key, ["account", "card", "ring"])
    previous_id = client.write_edges([(account, card)], check=[account]).components[0].component_id
    start = client.read_changes()
    ban_version = client.ban_nodes([ring])
    merge = client.write_edges([(card, ring)], check=[ring])

    first = client.read_changes(cursor=start.next_cursor, limit=1)
    second = client.read_changes(cursor=first.next_cursor, wait_millis=5000)

    assert first.events == [ChangeEvent("ban", ban_version, node=ring, banned=True)]
    assert second.events == [ChangeEvent("flagged", merge.version, previous_id, 2, merge.components[0].component_id)]
    assert second.resolved_version >= merge.version
    page = client.read_member_page(component_id=previous_id, version=merge.version - 1, limit=1)
    last_page = client.read_member_page(cursor=page.next_cursor)
    assert ({*page.members, *last_page.members}, last_page.next_cursor) == ({account, card}, None)
    assert client.read_member_page(account, banned_only=True).members == [ring]


def test_wait_is_added_to_the_timeout(client):
    version = client.read_version()
    start_time = time.monotonic()

    page = client.read_changes(after_version=version, wait_millis=2500, timeout_seconds=2)

    assert page.events == []
    assert time.monotonic() - start_time >= 2.5


@pytest.mark.parametrize("arguments", [{"cursor": "x"}, {"limit": 0}, {"wait_millis": 60001}, {"after_version": 2**52}])
def test_invalid_start_is_refused(client, arguments):
    with pytest.raises(StitchgraphError, match="INVALID_ARGUMENT"):
        client.read_changes(**arguments)

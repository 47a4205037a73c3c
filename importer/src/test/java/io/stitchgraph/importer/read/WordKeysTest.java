package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that are words, and so resemble column names. In the cases, '¶' is a line break. */
class WordKeysTest extends InputTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cus_NffrFeUfNVxHib¶cus_I4UeTgxP6x6e7l",
                "carla¶bob1987¶ann22¶kim7",
                "carla¶bob_1987",
                "test_user¶bob1987",
                "DarkMember¶bob1987",
                "crypto_wallet¶bob1987",
                "carla¶ada1990¶bea1987",
                "carla¶JohnDoe99¶jo1987",
                "david¶john.smith1987",
                "admin¶user1¶user2",
                "Kunde¶K001¶K002",
                "Kunde¶cust_1¶cust_2",
                "suspects¶abc12345¶0a1b2c3d",
                "mailinator.com¶203.0.113.1¶203.0.113.2",
                "tokopedia.id¶a@b.com¶c@d.com",
                "carla,fraud¶bob1987,abuse"
            })
    void refusesFirstWordThatCanBeNodeUntilOptionDecides(String list) throws IOException {
        String[] nodes = list.replaceAll(",[a-z]+", "").split("¶");
        String arguments = "--bans --node-column=1";

        assertThatThrownBy(() -> parseCase(list, arguments)).hasMessageContaining("pass --header or --no-header");
        assertThat(parseCase(list, arguments + " --no-header").getBans().getBannedNodes())
                .containsExactly(nodes);
        assertThat(parseCase(list, arguments + " --header").getBans().getBannedNodes())
                .hasSize(nodes.length - 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id¶bob1987¶ann22",
                "username¶bob1987¶ann22",
                "banned_users¶bob1987¶ann22",
                "uid¶usr_1001¶adm_1002",
                "banned_account¶5001¶5002",
                "merchantId¶shop1¶shop2",
                "cus_id¶cus_I4UeTgxP6x6e7l¶cus_J4UeTgxP6x6e7l",
                "sha256_hash¶22dfdf46¶522ee6f3",
                "Kontonummer¶5001¶5002",
                "payer.ref¶5001¶5002",
                "merchantid¶merchant101¶merchant102",
                "n.key¶account:1¶account:2",
                "shop,since¶shop1,2027-01-09¶shop2,2027-01-09"
            })
    void skipsHeaderOfBanList(String list) throws IOException {
        assertThat(parseCase(list, "--bans --node-column=1").getBans().getBannedNodes())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"login¶bob1987", "spam.com,permanent¶203.0.113.1,2027-02-01"})
    void obeysNoHeaderOptionAtWordThatResemblesName(String list) throws IOException {
        assertThat(parseCase(list, "--bans --node-column=1 --no-header")
                        .getBans()
                        .getBannedNodes())
                .hasSize(2);
    }

    @Test
    void refusesNoHeaderOptionAtNameOfIds() {
        assertThatThrownBy(() -> parseCase("account_id¶5001¶5002", "--bans --no-header"))
                .hasMessageContaining("omit --no-header");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            user,role¶ann,admin¶bob_jones,user => --bans --node-column=user => ann bob_jones
            user,role,reason¶ann,admin,card¶bob,user,email => --bans --node-column=user => ann bob
            source,target¶ann,Amazon¶bob,Target => --header => ann-Amazon bob-Target
            user¶1¶device¶77 => --bans --header => 1 device 77
            card_id => --bans --no-header --verbatim-keys => card_id
            """)
    void acceptsValueThatEqualsColumnName(String table, String arguments, String expectedRecords) throws IOException {
        RecordSink sink = parseCase(table, arguments);

        assertThat(formatEdges() + String.join(" ", sink.getBans().getBannedNodes()))
                .isEqualTo(expectedRecords);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            source,target¶ann,bob¶target,source => --header --verbatim-keys
            source,target¶ann,bob¶source,dst => --header
            account_id¶1¶2.0¶card_id¶77 => --bans --verbatim-keys
            user¶1¶2¶3¶device¶77 => --bans
            account_id,card_id¶1,2¶device_id,account_id¶77,5 => --header --verbatim-keys --source-prefix=a: --target-prefix=c:
            source,target¶account:1,card:1¶source,country¶account:3,DE => --source-column=source
            account_id,reason¶acct_1,abuse¶account_id,banned¶acct_2,false => --bans --node-column=account_id
            account_id,reason¶note,account_id¶abuse,5003 => --bans --node-column=account_id
            user,reason¶admin,abuse¶u1,abuse¶u2,abuse¶user,banned¶u3,false => --bans --node-column=user --header
            account_id,reason¶5001,abuse¶5002,abuse¶note,account_id¶abuse,5003¶stolen,5004 => --bans --node-column=account_id
            """)
    void refusesOtherHeader(String table, String arguments) {
        assertThatThrownBy(() -> parseCase(table, arguments)).hasMessageContaining("another header");
    }
}

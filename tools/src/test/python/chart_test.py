"""Tests the Helm chart's rendered manifests, and their behavior on real servers. bin/test-chart runs it."""

import http.client
import json
import os
import random
import re
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path

import yaml

from pod_runtime import Runtime, create_bridge, run_command, send_request, wait_until

HOME = Path(os.environ["STITCHGRAPH_HOME"])
CHART = HOME / "deploy/helm/stitchgraph"
DOCKERFILE = (HOME / "deploy/Dockerfile").read_text()
SERVICE_NAME = "graph.fraud.svc"
# No cgroup limits these pods, so the options stand for the chart's resources.
SMALL_SERVER = "javaOptions=-Xms256m -Xmx700m -XX:ActiveProcessorCount=2 -Dstitchgraph.warmUpMillis=0"


def render_chart(*settings, is_upgrade=False):
    arguments = [f"--set={setting}" for setting in ["image=stitchgraph", *settings]] + ["--is-upgrade"] * is_upgrade
    manifests = run_command("helm", "template", "graph", CHART, "--namespace=fraud", *arguments, stderr=subprocess.PIPE)
    return [item for item in yaml.safe_load_all(manifests) if item]


def find_objects(objects, kind):
    return [item for item in objects if item["kind"] == kind]


class ManifestTest(unittest.TestCase):
    def test_passes_lint(self):
        for settings in [[], ["--set=storage.zonalClassNames={a,b,c},replicas=6,priorityClassName=high"]]:
            run_command("helm", "lint", "--strict", CHART, "--set=image=stitchgraph", *settings)

    def test_refuses_missing_image_and_unknown_value(self):
        for setting, expected_message in [("image=", "deploy/Dockerfile"), ("replicaCount=5", "replicaCount")]:
            with self.assertRaises(subprocess.CalledProcessError) as failure:
                render_chart(setting)
            self.assertIn(expected_message, failure.exception.stderr)

    def test_bootstraps_only_at_installation(self):
        self.assertEqual(len(find_objects(render_chart(), "Job")), 1)
        self.assertEqual(find_objects(render_chart(is_upgrade=True), "Job"), [])
        self.assertEqual(find_objects(render_chart("bootstrap=false"), "Job"), [])

    def test_selects_servers_and_not_job(self):
        objects = render_chart()
        server, job = (find_objects(objects, kind)[0]["spec"]["template"] for kind in ["StatefulSet", "Job"])
        (budget,) = find_objects(objects, "PodDisruptionBudget")
        self.assertEqual(budget["spec"]["maxUnavailable"], 1)
        rules = server["spec"]["topologySpreadConstraints"] + server["spec"]["affinity"]["podAntiAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
        selectors = [service["spec"]["selector"] for service in find_objects(objects, "Service")]
        for selector in selectors + [budget["spec"]["selector"]["matchLabels"]] + [rule["labelSelector"]["matchLabels"] for rule in rules]:
            self.assertTrue(selector.items() <= server["metadata"]["labels"].items(), selector)
            self.assertFalse(selector.items() <= job["metadata"]["labels"].items(), selector)

    def test_runs_as_numeric_user_of_image(self):
        security = find_objects(render_chart(), "StatefulSet")[0]["spec"]["template"]["spec"]["securityContext"]
        self.assertIn(f"\nUSER {security['runAsUser']}:{security['runAsGroup']}\n", DOCKERFILE)

    def test_assigns_zonal_classes_by_ordinal(self):
        claims = find_objects(render_chart("replicas=4", "storage.zonalClassNames={a,b,c}"), "PersistentVolumeClaim")
        self.assertEqual(
            {claim["metadata"]["name"]: claim["spec"]["storageClassName"] for claim in claims},
            {"data-graph-0": "a", "data-graph-1": "b", "data-graph-2": "c", "data-graph-3": "a"},
        )


class BehaviorTest(unittest.TestCase):
    """Each test installs three servers with the commands of docs/kubernetes.md, and calls them through the Service."""

    @classmethod
    def setUpClass(cls):
        create_bridge()

    def setUp(self):
        self.directory = Path(tempfile.mkdtemp(prefix="stitchgraph-chart-"))
        self.addCleanup(shutil.rmtree, self.directory)
        self.runtime = Runtime(self.directory, HOME, json.loads(re.search(r"^ENTRYPOINT (.*)", DOCKERFILE, re.MULTILINE)[1]))
        self.addCleanup(self.runtime.close)
        self.cluster_directory = self.directory / "graph"
        hosts = [f"graph-{ordinal}.graph-peers.fraud.svc@{zone}" for ordinal, zone in enumerate("abc")]
        self.run_cluster_command("init", "--service-name", SERVICE_NAME, *hosts)
        self.apply_secrets()
        self.context = ssl.create_default_context(cafile=self.cluster_directory / "ca.pem")
        self.headers = {"Authorization": "Bearer " + (self.cluster_directory / "write.token").read_text().strip(), "Content-Type": "application/json"}
        self.acknowledged_count = 0

    def run(self, result=None):
        """Prints the pods' logs after a failure, before the cleanup deletes them."""
        test_method = getattr(self, self._testMethodName)

        def run_with_logs():
            try:
                test_method()
            except Exception:
                for log_file in sorted(self.directory.glob("*.log")):
                    print(f"--- {log_file.name}", *log_file.read_text().splitlines()[-60:], sep="\n")
                raise

        setattr(self, self._testMethodName, run_with_logs)
        return super().run(result)

    def run_cluster_command(self, name, *arguments):
        environment = {**os.environ, "STITCHGRAPH_JAVA_OPTS": f"-Djdk.net.hosts.file={self.runtime.hosts_file}"}
        return run_command(HOME / "bin/stitchgraph", "cluster", name, "--directory", self.cluster_directory, *arguments, env=environment)

    def apply_secrets(self):
        self.runtime.apply_secrets(json.loads(self.run_cluster_command("print-secrets")))

    def install_chart(self, *settings):
        self.assertIn("The cluster is created", self.runtime.apply_objects(render_chart(SMALL_SERVER, *settings)))
        self.runtime.wait_until_ready()
        self.write_and_check()

    def call_pod(self, pod, path, body=None):
        status, text = send_request(pod.address, pod.get_port("https"), self.context, SERVICE_NAME, path, body and json.dumps(body), self.headers)
        return status, json.loads(text)

    def write_and_check(self, pod=None):
        """Adds a node to the card's component, whose size then shows that no earlier write is lost."""
        edge = {"source": f"account:{self.acknowledged_count}", "target": "card:1", "type": "paid_with"}
        pod = pod or random.choice(self.runtime.list_endpoints("graph"))
        status, answer = self.call_pod(pod, "/v1/edges", {"edges": [edge], "check": ["card:1"]})
        self.assertEqual(status, 200, answer)
        self.acknowledged_count += 1
        self.assertEqual(answer["components"][0]["size"], self.acknowledged_count + 1)

    def assert_refusal(self, pod, expected_reason):
        """The 10 s exceed every wait after which a group starts without all of its voters."""
        wait_until(f"{pod.name} to listen", lambda: pod.run_probe("startupProbe"))
        time.sleep(10)
        self.assertTrue(pod.run_probe("livenessProbe"))
        self.assertEqual(self.runtime.list_endpoints("graph"), [])
        self.assertEqual(self.call_pod(pod, "/v1/component?node=card:1")[0], 503)
        self.assertIn(expected_reason, str(self.call_pod(pod, "/v1/status")[1]["replicas"]))

    def test_answers_every_check_during_rolling_update(self):
        self.install_chart("minReadySeconds=2")
        self.assertEqual(self.runtime.apply_objects(render_chart(SMALL_SERVER, "minReadySeconds=2", is_upgrade=True)), "")
        failures, is_finished = [], threading.Event()

        def send_checks():
            while not is_finished.wait(0.02) and not failures:
                try:
                    self.write_and_check()
                except (AssertionError, IndexError, OSError, http.client.HTTPException) as failure:
                    failures.append(failure)

        load = threading.Thread(target=send_checks)
        load.start()
        try:
            self.runtime.run_rolling_update()
        finally:
            is_finished.set()
            load.join()
        self.assertEqual(failures, [])
        self.assertGreater(self.acknowledged_count, 50)

    def test_recreates_pods_beside_lost_pod_and_refuses_outdated_volume(self):
        self.install_chart("restartableTimeoutSeconds=0")
        self.runtime.pods["graph-2"].destroy()
        volume, copy = self.runtime.get_claim("data", "graph-1"), self.directory / "copy"
        for name in ["graph-0", "graph-1"]:
            self.runtime.pods[name].delete_gracefully()
            if name == "graph-1":
                run_command("cp", "-a", volume, copy)
            self.runtime.create_pod(name)
            self.runtime.wait_until_ready()
            self.write_and_check()

        # Only graph-0 then has the last write. The copy must not make a majority with graph-2.
        for name in ["graph-0", "graph-1"]:
            self.runtime.pods[name].destroy()
        shutil.rmtree(volume)
        copy.rename(volume)
        self.runtime.create_pod("graph-2")
        self.assert_refusal(self.runtime.create_pod("graph-1"), "waiting for reports from server 0")
        self.runtime.create_pod("graph-0")
        self.runtime.wait_until_ready()
        self.write_and_check(self.runtime.pods["graph-1"])

    def test_keeps_deleted_pod_serving_until_it_is_restartable(self):
        self.install_chart()
        self.runtime.pods["graph-2"].delete_gracefully()
        deleted = self.runtime.pods["graph-1"]
        deleted.begin_deletion()
        time.sleep(12)
        self.write_and_check()
        self.runtime.create_pod("graph-2")
        deleted.process.wait(40)
        self.write_and_check(self.runtime.pods["graph-0"])

    def test_reuses_ordinal_of_removed_server(self):
        self.install_chart()
        credentials = ["--ca-file", self.cluster_directory / "ca.pem", "--token-file", self.cluster_directory / "admin.token"]
        for server_id in [3, 4]:
            self.assertIn(f"Server {server_id} is added", self.run_cluster_command("add-server", "graph-3.graph-peers.fraud.svc@a"))
            self.apply_secrets()
            self.runtime.apply_objects(render_chart(SMALL_SERVER, "replicas=4", is_upgrade=True))
            self.runtime.wait_until_ready()
            self.write_and_check(self.runtime.pods["graph-3"])
            self.run_cluster_command("remove-server", "--id", server_id, "--url=https://graph-0.graph-peers.fraud.svc:7400", *credentials)
            self.runtime.pods["graph-3"].delete_gracefully()
            shutil.rmtree(self.runtime.get_claim("data", "graph-3"))
            self.write_and_check()

    def test_never_founds_again(self):
        self.install_chart()
        self.runtime.pods["graph-0"].destroy()
        shutil.rmtree(self.runtime.get_claim("data", "graph-0"))
        self.assertIn("nothing was changed", self.runtime.apply_objects(render_chart(SMALL_SERVER)))
        self.runtime.wait_until_ready()
        self.write_and_check(self.runtime.pods["graph-0"])

        for name in self.runtime.list_pod_names():
            self.runtime.pods[name].destroy()
            shutil.rmtree(self.runtime.get_claim("data", name))
        self.runtime.apply_objects(render_chart(SMALL_SERVER, is_upgrade=True))
        self.assert_refusal(self.runtime.pods["graph-0"], "the disk is empty")


if __name__ == "__main__":
    unittest.main(verbosity=2)

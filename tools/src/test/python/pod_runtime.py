"""Runs the rendered manifests of the Helm chart as processes, each pod in its own network and mount namespace.

It models what the chart relies on: the kubelet's volumes, user, environment, probes and grace period, the StatefulSet's
order, and the DNS records and endpoints of the Services. The caller must be root in a private network namespace.
"""

import base64
import glob
import http.client
import itertools
import os
import re
import signal
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path

BRIDGE = "pods"
SUBNET = "10.74.0."


def run_command(*arguments, **options):
    return subprocess.run([str(argument) for argument in arguments], check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def wait_until(description, condition, timeout_seconds=180):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {timeout_seconds} s while waiting for {description}")
        time.sleep(0.1)


def create_bridge():
    if run_command("ip", "-oneline", "link", "show", "up"):
        raise RuntimeError("this is no new network namespace; use bin/test-chart")
    run_command("ip", "link", "set", "lo", "up")
    # Without an address of its own, a bridge takes the lowest one of its ports, which changes with the pods.
    run_command("ip", "link", "add", BRIDGE, "address", "02:00:00:00:00:01", "type", "bridge")
    run_command("ip", "address", "add", SUBNET + "1/24", "dev", BRIDGE)
    run_command("ip", "link", "set", BRIDGE, "up")


def send_request(address, port, context, server_name, path, body=None, headers=None, timeout_seconds=10):
    """Returns the status and the body. It connects to address, and context verifies server_name."""
    connection = http.client.HTTPConnection(server_name, port)
    try:
        connection.sock = context.wrap_socket(socket.create_connection((address, port), timeout_seconds), server_hostname=server_name)
        connection.request("GET" if body is None else "POST", path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


class Pod:
    """One incarnation of a pod, with a new address, a new /dev/shm and new emptyDir volumes."""

    host_numbers = itertools.count(2)

    def __init__(self, runtime, name, template):
        self.runtime, self.name, self.spec = runtime, name, template["spec"]
        self.labels = template["metadata"]["labels"]
        (self.container,) = self.spec["containers"]
        host_number = next(Pod.host_numbers)
        self.address, self.link = SUBNET + str(host_number), f"pod{host_number}"
        self.directory = runtime.directory / f"{name}.{host_number}"
        self.log_file = runtime.directory / f"{name}.log"
        self.is_ready = self.is_terminating = False
        self.process = self._start_container()
        if "readinessProbe" in self.container:
            threading.Thread(target=self._run_readiness_probe, daemon=True).start()

    def get_port(self, name):
        return next(port["containerPort"] for port in self.container["ports"] if port["name"] == name)

    def run_probe(self, kind):
        probe = self.container[kind]
        assert probe["httpGet"]["scheme"] == "HTTPS"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # As the kubelet does.
        try:
            port = self.get_port(probe["httpGet"]["port"])
            return send_request(self.address, port, context, self.address, probe["httpGet"]["path"], timeout_seconds=probe["timeoutSeconds"])[0] == 200
        except (OSError, http.client.HTTPException):
            return False

    def begin_deletion(self):
        self.is_terminating = True
        self.process.send_signal(signal.SIGTERM)

    def delete_gracefully(self):
        """Raises if the container outlasts the grace period."""
        if not self.is_terminating:
            self.begin_deletion()
        self.process.wait(self.spec["terminationGracePeriodSeconds"])
        self.runtime.remove_pod(self)

    def destroy(self):
        """Stands for the loss of the node, which closes no connection."""
        subprocess.run(["ip", "link", "delete", self.link], stderr=subprocess.DEVNULL, check=False)
        self.process.kill()
        self.process.wait()
        self.runtime.remove_pod(self)

    def _run_readiness_probe(self):
        probe, failure_count = self.container["readinessProbe"], 0
        while self.process.poll() is None:
            failure_count = 0 if self.run_probe("readinessProbe") else failure_count + 1
            self.is_ready = failure_count == 0 or (self.is_ready and failure_count < probe["failureThreshold"])
            time.sleep(probe["periodSeconds"])
        self.is_ready = False

    def _resolve_environment(self):
        environment = {"PATH": "/opt/java/bin:/usr/bin:/bin", "JAVA_HOME": "/opt/java"}
        for variable in self.container["env"]:
            source = variable.get("valueFrom", {})
            if "fieldRef" in source:
                value = {"metadata.name": self.name}[source["fieldRef"]["fieldPath"]]
            elif "secretKeyRef" in source:
                value = self.runtime.secrets[source["secretKeyRef"]["name"]][source["secretKeyRef"]["key"]].decode()
            else:
                value = variable["value"]
            environment[variable["name"]] = value
        return environment

    def _prepare_volume(self, name):
        volume = next((volume for volume in self.spec["volumes"] if volume["name"] == name), None)
        path = self.directory / name if volume else self.runtime.get_claim(name, self.name)
        path.mkdir(exist_ok=True)
        group_id = self.spec["securityContext"]["fsGroup"]
        os.chown(path, 0, group_id)
        path.chmod(0o2775)
        if volume and "secret" in volume:
            for key, content in self.runtime.secrets[volume["secret"]["secretName"]].items():
                (path / key).write_bytes(content)
                os.chown(path / key, 0, group_id)
                (path / key).chmod(volume["secret"]["defaultMode"])
        return path

    def _start_container(self):
        root = self.directory / "root"
        (root / "etc").mkdir(parents=True)
        (root / "etc/nsswitch.conf").write_text("hosts: files\n")
        (root / "etc/hosts").touch()
        (root / "etc/passwd").write_text("stitchgraph:x:7400:7400::/:/bin/sh\n")
        for name in ["bin", "sbin", "lib", "lib64"]:
            (root / name).symlink_to("usr/" + name)
        mounts = [(path, path, True) for path in ["/usr", "/etc/alternatives", *glob.glob("/etc/java-*")]]
        mounts += [(path, path, False) for path in ["/proc", "/sys", "/dev"]]
        mounts += [(os.environ["JAVA_HOME"], "/opt/java", True), (self.runtime.home, "/opt/stitchgraph", True)]
        for mount in self.container["volumeMounts"]:
            mounts.append((self._prepare_volume(mount["name"]), mount["mountPath"], mount.get("readOnly", False)))
        script = ["set -e", f"mount --bind {root} {root}"]
        for source, target, is_read_only in mounts:
            Path(f"{root}{target}").mkdir(parents=True, exist_ok=True)
            script.append(f"mount --rbind {source} {root}{target}")
            script += [f"mount -o remount,bind,ro {root}{target}"] * is_read_only
        script += [f"mount --bind {self.runtime.hosts_file} {root}/etc/hosts", f"mount -t tmpfs -o size=64m shm {root}/dev/shm"]
        script += [f"mount -o remount,bind,ro {root}"] * self.container["securityContext"]["readOnlyRootFilesystem"]
        script += ["ip link set lo up", f"ip link add eth0 type veth peer name {self.link} netns {os.getpid()}"]
        script += [f"ip address add {self.address}/24 dev eth0", "ip link set eth0 up"]
        script += [f"nsenter --net=/proc/{os.getpid()}/ns/net ip link set {self.link} master {BRIDGE} up", 'exec "$@"']
        security, environment = self.spec["securityContext"], self._resolve_environment()
        arguments = [re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], argument) for argument in self.container["args"]]
        command = ["unshare", "--net", "--mount", "sh", "-c", "\n".join(script), "pod", "chroot", str(root)]
        command += ["setpriv", f"--reuid={security['runAsUser']}", f"--regid={security['runAsGroup']}", f"--groups={security['fsGroup']}"]
        command += ["--no-new-privs", "--pdeathsig=KILL", "env", "-i", *[f"{name}={value}" for name, value in environment.items()]]
        with open(self.log_file, "a") as log:
            return subprocess.Popen(command + self.runtime.entry_point + arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


class Runtime:
    """The objects of one release in one Kubernetes namespace. home is the unpacked release archive."""

    def __init__(self, directory, home, entry_point):
        self.directory, self.home, self.entry_point = directory, home, entry_point
        self.hosts_file = directory / "hosts"
        self.hosts_file.touch()
        self.secrets, self.pods, self.objects = {}, {}, []
        self.is_closed = False
        self.dns_thread = threading.Thread(target=self._publish_addresses, daemon=True)
        self.dns_thread.start()

    def close(self):
        self.is_closed = True
        self.dns_thread.join()
        for pod in list(self.pods.values()):
            pod.destroy()

    def apply_secrets(self, secret_list):
        for secret in secret_list["items"]:
            self.secrets[secret["metadata"]["name"]] = {key: base64.b64decode(value) for key, value in secret["data"].items()}

    def list_objects(self, kind):
        return [item for item in self.objects if item["kind"] == kind]

    def get_stateful_set(self):
        (stateful_set,) = self.list_objects("StatefulSet")
        return stateful_set

    def get_claim(self, template_name, pod_name):
        assert template_name in [claim["metadata"]["name"] for claim in self.get_stateful_set()["spec"]["volumeClaimTemplates"]]
        return self.directory / f"{template_name}-{pod_name}"

    def list_pod_names(self):
        stateful_set = self.get_stateful_set()
        return [f"{stateful_set['metadata']['name']}-{ordinal}" for ordinal in range(stateful_set["spec"]["replicas"])]

    def create_pod(self, name):
        self.pods[name] = Pod(self, name, self.get_stateful_set()["spec"]["template"])
        return self.pods[name]

    def remove_pod(self, pod):
        self.pods.pop(pod.name, None)

    def apply_objects(self, objects):
        """Creates the missing pods, and runs each Job to its end. Returns the output of the Jobs."""
        self.objects = objects
        jobs = [Pod(self, job["metadata"]["name"], job["spec"]["template"]) for job in self.list_objects("Job")]
        self.pods.update({job.name: job for job in jobs})
        for name in self.list_pod_names():
            pod = self.pods.get(name) or self.create_pod(name)
            if self.get_stateful_set()["spec"]["podManagementPolicy"] != "Parallel":
                wait_until(f"{name} to be ready", lambda: pod.is_ready)
        for job in jobs:
            assert job.process.wait(180) == 0, job.log_file.read_text()
            self.remove_pod(job)
        return "".join(job.log_file.read_text() for job in jobs)

    def wait_until_ready(self):
        wait_until("all pods to be ready", lambda: all(pod.is_ready for pod in self.pods.values()))

    def run_rolling_update(self):
        for name in reversed(self.list_pod_names()):
            self.pods[name].delete_gracefully()
            pod = self.create_pod(name)
            wait_until(f"{name} to be ready", lambda: pod.is_ready)
            time.sleep(self.get_stateful_set()["spec"]["minReadySeconds"])

    def list_endpoints(self, service_name):
        """Returns the pods that the Service selects and publishes."""
        return [
            pod
            for service in self.list_objects("Service")
            for pod in list(self.pods.values())
            if service["metadata"]["name"] == service_name
            and service["spec"]["selector"].items() <= pod.labels.items()
            and (service["spec"].get("publishNotReadyAddresses") or (pod.is_ready and not pod.is_terminating))
        ]

    def _publish_addresses(self):
        while not self.is_closed:
            records = "127.0.0.1 localhost\n"
            for stateful_set in self.list_objects("StatefulSet"):
                service_name = stateful_set["spec"]["serviceName"]
                for pod in self.list_endpoints(service_name):
                    records += f"{pod.address} {pod.name}.{service_name}.{stateful_set['metadata']['namespace']}.svc\n"
            # The pods have mounted this inode. One write of a fixed size never shows them an empty file.
            with open(self.hosts_file, "r+") as file:
                file.write(records.ljust(2048) + "\n")
            time.sleep(0.2)

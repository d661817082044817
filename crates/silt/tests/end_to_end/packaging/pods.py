"""Does for Podman what Kubernetes would do: makes a pod of each replica of each StatefulSet.

Usage: pods.py MANIFESTS SECRETS. Writes POD.yaml, and prints each pod's name with its names in DNS.
"""

import pathlib
import subprocess
import sys

import yaml

manifests, secrets = map(pathlib.Path, sys.argv[1:])
files = yaml.safe_load((manifests / "kustomization.yaml").read_text())["resources"]
objects = [it for file in files for it in yaml.safe_load_all((manifests / file).read_text())]
named = {(it["kind"], it["metadata"]["name"]): it for it in objects}
sources = {name: it["data"] for (kind, name), it in named.items() if kind == "ConfigMap"}
sources["silt-object-store"] = {"SILT_OBJECT_STORE": "/srv/objects"}


def claim(name):
    return {"persistentVolumeClaim": {"claimName": name}}


def volume_for(pod, volume):
    """Podman 4.3 cannot hand a secret's files to the image's user."""
    if "secret" not in volume:
        return claim(f"{pod}-{volume['name']}")
    folder = secrets / volume["secret"]["secretName"].removeprefix("silt-")
    subprocess.run(["chown", "-R", "10001", folder], check=True)
    return {"hostPath": {"path": str(folder.resolve())}}


def pod_of(stateful_set, pod):
    spec = stateful_set["template"]["spec"]
    [container] = spec["containers"]
    settings = {}
    for source in container["envFrom"]:
        settings |= sources[(source.get("configMapRef") or source["secretRef"])["name"]]
    volumes = spec["volumes"] + [it["metadata"] for it in stateful_set.get("volumeClaimTemplates", [])]
    volumes = [{"name": it["name"], **volume_for(pod, it)} for it in volumes]
    mounts = container["volumeMounts"]
    if "SILT_OBJECT_STORE" in settings:
        volumes.append({"name": "objects", **claim("objects")})
        mounts = [*mounts, {"name": "objects", "mountPath": "/srv/objects"}]
    container = {
        **{key: container[key] for key in ["name", "image", "securityContext"]},
        "imagePullPolicy": "Never",
        "args": [word.replace("$(POD)", pod) for word in container["args"]],
        "env": [{"name": name, "value": value} for name, value in settings.items()],
        "volumeMounts": mounts,
    }
    spec = {"restartPolicy": "Never", "containers": [container], "volumes": volumes}
    return {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": pod}, "spec": spec}


for (kind, name), found in named.items():
    if kind == "StatefulSet":
        spec = found["spec"]
        selector = named["Service", spec["serviceName"]]["spec"]["selector"]
        assert selector.items() <= spec["template"]["metadata"]["labels"].items()
        for pod in (f"{name}-{number}" for number in range(spec["replicas"])):
            pathlib.Path(f"{pod}.yaml").write_text(yaml.safe_dump(pod_of(spec, pod)))
            print(pod, f"alias={pod}.{spec['serviceName']}")

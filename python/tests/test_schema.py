import subprocess
from pathlib import Path

from google.protobuf.descriptor_pb2 import FileDescriptorProto, FileDescriptorSet

from stitchgraph._schema import stitchgraph_pb2


def test_generated_code_matches_the_schema(tmp_path):
    schema_directory = Path(__file__).parents[2] / "schema" / "src" / "main" / "protobuf"
    descriptor_file = tmp_path / "descriptor"
    subprocess.run(["protoc", "-o", descriptor_file, "stitchgraph.proto"], cwd=schema_directory, check=True)
    expected = FileDescriptorSet.FromString(descriptor_file.read_bytes()).file[0]
    for message in expected.message_type:
        for field in [*message.field, *(field for nested in message.nested_type for field in nested.field)]:
            field.ClearField("json_name")

    actual = FileDescriptorProto.FromString(stitchgraph_pb2.DESCRIPTOR.serialized_pb)

    assert actual == expected, "run bin/test-python --generate"

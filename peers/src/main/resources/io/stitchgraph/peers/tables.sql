DROP TABLE IF EXISTS node, edge CASCADE;
-- label is the key of the component's root node; size is valid on the root's row only.
CREATE TABLE node (key text COLLATE "C" NOT NULL, label text COLLATE "C" NOT NULL, size int NOT NULL) WITH (fillfactor = 85);
CREATE TABLE edge (source text COLLATE "C" NOT NULL, target text COLLATE "C" NOT NULL) WITH (autovacuum_enabled = off);

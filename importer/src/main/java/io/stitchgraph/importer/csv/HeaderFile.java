package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.file.PartNames;
import org.jspecify.annotations.Nullable;

/**
 * A file that consists of the header for later files, and the header files before it. It describes the files in its
 * directory and below. One that is an argument and has described no file there also describes files elsewhere.
 *
 * @param isLocal true if it describes no file outside its directory
 * @param isUsed true once it has described a file
 */
public record HeaderFile(
        String name,
        TextTable table,
        boolean isLocal,
        boolean isUsed,
        @Nullable HeaderFile previous) {

    /** Returns the last header file, up to this one, that describes the input with inputName, or null. */
    @Nullable
    public HeaderFile findForInput(String inputName) {
        HeaderFile file = this;
        while (file != null && file.isLocal && !file.containsInput(inputName)) {
            file = file.previous;
        }
        return file;
    }

    /** Returns this header file after it has described the input with inputName. */
    public HeaderFile markUsed(String inputName) {
        return new HeaderFile(name, table, isLocal || containsInput(inputName), true, previous);
    }

    /** Throws if both this file and the next one could describe the files that follow. */
    public void checkSuccessor(String nextName, TableSample next) throws InputException {
        if (!isUsed
                && PartNames.getDirectory(nextName).equals(PartNames.getDirectory(name))
                && !next.getNames().equals(table.getSample().getNames())) {
            throw next.createError("cannot tell whether this header file or " + name + " describes the later files;"
                    + " pass each header file as an argument, followed by its files");
        }
    }

    /** Throws if this or an earlier header file has described no file, and so may be meant for headerlessTable. */
    public void checkUsed(TableSample headerlessTable) throws InputException {
        for (HeaderFile file = this; file != null; file = file.previous) {
            if (!file.isUsed) {
                throw headerlessTable.createError("cannot tell whether the header file " + file.name + " describes this"
                        + " file, which is outside its directory; if so, pass it as an argument before this file, and"
                        + " otherwise import the directories separately");
            }
        }
    }

    private boolean containsInput(String inputName) {
        return inputName.startsWith(PartNames.getDirectory(name));
    }
}

# A symbolic link in a 7z archive was read as data

- **Found by** a model's review of the commands, and then reproduced.
- **Symptom.** With `--bans`, the path of the link's target was banned, and the target's rows were missing if it was outside the archive.
- **Cause.** 7z stores that path as the member's content, and only tar and zip were checked for links.
- **Fix.** A member with the Unix mode of a link, or Windows' reparse attribute, is refused. It costs nothing.
- **Test.** `InputFormatsTest.refusesSymbolicLinkInSevenZip`.

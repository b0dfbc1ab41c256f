// How far a reader of the inbox has come.
//
// The node may be unable to judge a command yet, as while it awaits a late signature or the repair of an
// earlier entry. To wait would hold up later commands, and to pass on would lose it. So the reader passes on,
// and is owed that command until a later one of its topic is given. Its cursor says so, and the node keeps
// nothing: "ENTRY~12.7~15.9" is owed 12 and 15, whose topics have the codes 7 and 9. One that comes late has
// "~PLACE" too, from which to go on.
#pragma once

#include <map>
#include <string>

#include "core/entry/address.h"
#include "core/service/read/cursor.h"

namespace emberline {

class InboxPlace {
public:
    explicit InboxPlace(std::string_view after);  // whether its place is a cursor is for the caller to check

    [[nodiscard]] const std::string& place() const { return place_; }
    [[nodiscard]] const auto& owed() const { return owed_; }
    // The cursor for a line of the answer, which also names that entry.
    [[nodiscard]] std::string cursor_for(const std::string& entry) const;

    // The reader has come to that entry, or to it again if it was owed. It is owed no more.
    void reach(LogIndex index, std::string cursor);
    void owe(LogIndex index, NameCode topic);
    [[nodiscard]] bool owes_before(LogIndex index, std::string_view topic) const;
    void note_given(LogIndex index, std::string_view topic);
    void forget_through(LogIndex index) { owed_.erase(owed_.begin(), owed_.upper_bound(index)); }

private:
    std::string place_;
    std::map<LogIndex, NameCode> owed_;  // with their topics
};

}  // namespace emberline

#pragma once

#include <map>
#include <set>

#include "core/base/dictionary.h"
#include "core/port/disk.h"
#include "core/replica/log/stored_entry.h"
#include "core/replica/watermarks.h"
#include "record/recorder.h"

namespace emberline {

// Which disks have ever held each command that is not yet in the log. It reads the writes themselves, and
// believes nothing that the nodes say of them.
class SavedCopies {
public:
    void see_view(const Membership& membership);
    // A source with a slow disk stamps ahead, and keeps the message until that time comes. For such a node,
    // `time_zero` is when its mesh time was 0.
    void see_write(NodeId node, const WriteBatch& batch, TrueTime now, std::optional<TrueTime> time_zero = {},
                   const Dictionary& dictionary = {});
    // The log has passed them.
    void forget_before(Stamp stamp);

    // Whether most of the voters of a view that began before `stamp` have saved that command, or the
    // node that began a history has, by the same write.
    [[nodiscard]] bool has_majority(Stamp stamp, Digest digest) const;
    // A source saves a command as it stamps it, so its stamp took effect no later than this.
    [[nodiscard]] TrueTime first_saved(Stamp stamp, Digest digest) const;

private:
    struct Copies {
        TrueTime first{};
        std::set<NodeId> nodes;
        bool begins_history = false;
    };

    Copies& copies_of(const StoredEntry& command, TrueTime saved);

    std::map<std::pair<Stamp, Digest>, Copies> copies_;
    std::map<std::vector<NodeId>, Stamp> voters_since_;
};

}  // namespace emberline

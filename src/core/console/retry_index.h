#pragma once

#include <map>

#include "core/console/command.h"
#include "core/disk/write_queue.h"
#include "core/log/stored_entry.h"

namespace emberline {

inline constexpr std::string_view retry_index_key_prefix = "console/logged/";

// The newest tagged entries under this console's id of which its book knows nothing: a lost disk sent them,
// or another copy. Their clients may yet try again.
//
// The book knows its own commands by their whole keys. So two keys with one tag can be confused only here,
// which is why it is emptied once the console has taken as many commands as it would have remembered.
class RetryIndex {
public:
    struct Logged {
        LogIndex index = 0;
        StoredEntry entry;
        RetryTag tag = 0;
    };

    RetryIndex(const Records& records, WriteQueue& writes);

    // `sequence` is that of the console's next command.
    void add(Logged logged, std::uint64_t sequence);
    void retire(std::uint64_t sequence);
    [[nodiscard]] const Logged* find(RetryTag tag, const Bytes& payload) const;

private:
    void drop_oldest();

    WriteQueue& writes_;
    std::map<LogIndex, Logged> entries_;  // history_commands_max at most
    std::uint64_t added_at_ = 0;          // the sequence at the last addition
};

}  // namespace emberline

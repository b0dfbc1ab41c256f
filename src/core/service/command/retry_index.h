#pragma once

#include <deque>

#include "core/disk/write_queue.h"
#include "core/service/console/command_record.h"
#include "core/service/console/overtaken_names.h"

namespace emberline {

inline constexpr std::string_view retry_page_key_prefix = "console/keys/";
inline constexpr std::string_view overtaken_key_prefix = "console/overtaken/";
inline constexpr std::string_view retry_index_key_prefix = "console/logged/";  // of disk format 2

inline constexpr std::chrono::hours retry_keys_last{72};
inline constexpr std::size_t retry_page_keys = 512;
// All that the mesh can carry in that time, were it one console's.
inline constexpr std::size_t retry_pages_max = 12'800;
// These stay however old they are.
inline constexpr std::size_t retry_pages_min = history_commands_max / retry_page_keys + 1;

// The retry keys of a console's that its book does not hold, in 16 bytes each: those of the commands that it
// has forgotten, and those that only the log shows, since a lost disk or another copy sent them.
class RetryIndex {
public:
    struct Key {
        std::uint64_t hash = 0;
        LogIndex index = 0;  // of its entry; 0 if none is known
        CommandState state = CommandState::accepted;
        std::optional<std::uint16_t> digest;  // nothing if only the log showed it: the hash is then a stem
    };

    RetryIndex(const Records& records, WriteQueue& writes);

    void add_forgotten(const CommandRecord& command);
    // An imported log is searched before the node knows the time, so the key dates from `stamp` at least.
    void add_logged(LogIndex index, RetryTag tag, Stamp stamp);
    // An urgent command of another disk's took targets from the commands that its entry's marks name.
    void add_overtaken(LogIndex index, const std::vector<RetryTag>& marks, Stamp stamp);
    // It takes the place of its part of a filter.
    void add_list(const KeyList& list);
    // Mesh time runs no faster than real time, so no key goes too soon.
    void retire(Stamp mesh_time);
    // Those that are, or may be, this submission's. The newest is first.
    [[nodiscard]] std::vector<Key> find(const Submission& submission) const;
    [[nodiscard]] bool is_overtaken(const Submission& submission) const;

private:
    using PackedKey = std::pair<std::uint64_t, std::uint64_t>;
    struct Page {
        std::uint64_t number = 0;
        Stamp written = 0;
        std::vector<PackedKey> keys;  // rising
    };
    struct Filter {
        Stamp end = 0;
        std::vector<RetryTag> words;
        std::uint64_t unlisted_from = 0;  // lists have given the keys with lower stems
    };

    [[nodiscard]] std::vector<Key> with_hashes(std::span<const std::uint64_t> hashes) const;
    void add(const Key& key);
    void save(const std::string& record, const Filter& filter);
    void drop_oldest();

    WriteQueue& writes_;
    std::deque<Page> pages_;                 // oldest first
    std::map<std::string, Filter> filters_;  // by their records' keys
    Stamp mesh_time_ = 0;
};

}  // namespace emberline

#pragma once

#include <chrono>
#include <vector>

#include "store/forgetful_card.h"

namespace emberline {

// While one lives, it stands between this process, SQLite included, and the system's files.
struct FaultyDisk {
    FaultyDisk();
    ~FaultyDisk();
    FaultyDisk(const FaultyDisk&) = delete;
    FaultyDisk& operator=(const FaultyDisk&) = delete;

    enum class Call : std::uint8_t { sync, write, read };
    struct Fault {
        Call call{};
        int calls_before = 0;  // of that kind; below 0 once it has struck
        bool lasts = false;    // all later ones fail too
    };

    std::vector<std::filesystem::path> synced;
    std::optional<Fault> fault;
    std::optional<FileId> unreadable;
    std::optional<int> syncs_until_readable;  // that file; without it, never
    bool skips_syncs = false;                 // they succeed at once, for a test that cuts no power
    bool write_protected = false;
    bool has_no_room_for_files = false;
    bool is_out = false;  // syncs and reads fail, and no byte is harmed
    std::chrono::milliseconds next_sync_takes{};
    bool is_dead = false;               // nothing changes a file, as after a kill
    std::optional<ForgetfulCard> card;  // it takes the syncs, in place of the real one
    bool evicts_at_once = false;        // what a failed sync did not save
};

}  // namespace emberline

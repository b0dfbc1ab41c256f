#pragma once

#include <vector>

#include "store/files.h"

namespace emberline {

// While one lives, it stands between this process, SQLite included, and the system's files.
struct FaultyDisk {
    FaultyDisk();
    ~FaultyDisk();
    FaultyDisk(const FaultyDisk&) = delete;
    FaultyDisk& operator=(const FaultyDisk&) = delete;

    std::vector<std::filesystem::path> synced;
    std::optional<int> syncs_until_failure;  // one fails, and that resets this
    std::optional<FileId> unreadable;
    bool write_protected = false;
};

}  // namespace emberline

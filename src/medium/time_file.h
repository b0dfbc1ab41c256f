// Counts the mesh time that all media with one key have run on this machine. It outlives a killed medium, so
// the next can tell each node exactly how long it was away, whatever the speeds were and whoever saw it.
#pragma once

#include <boost/interprocess/mapped_region.hpp>

#include "airlink/link/messages.h"
#include "store/files.h"

namespace emberline::airlink {

class TimeFile {
public:
    // A new count begins if the file is from another boot or machine, which may have lost its last changes.
    // If it cannot be written, or another medium has it, the count is this medium's alone.
    explicit TimeFile(const std::filesystem::path& path);
    TimeFile(const TimeFile&) = delete;
    TimeFile& operator=(const TimeFile&) = delete;

    // Call it before anyone learns that this medium has run for so long.
    TimeCount note(Duration run);

private:
    struct Content {
        std::uint64_t boot = 0;
        TimeCount count;
    };

    std::optional<File> file_;
    boost::interprocess::mapped_region mapping_;  // so that a turn costs no system call
    Content unshared_;
    Content* content_ = &unshared_;
    Duration inherited_{};
};

}  // namespace emberline::airlink

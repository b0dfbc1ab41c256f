#pragma once

#include "store/files.h"
#include "store/seal.h"

namespace emberline {

// The seal's copy beside the database. It has two places, a sector apart, and writes them in turn, so that a
// power cut tears at most a seal whose commit nobody was told of.
class SealFile {
public:
    explicit SealFile(std::filesystem::path path);  // reads it, if it exists

    [[nodiscard]] const std::optional<Seal>& newest() const { return newest_; }
    // A place that was in use could not be read, and may have held the seal of a later commit than these.
    [[nodiscard]] bool may_hide_more_than(std::uint64_t commits) const;
    // Returns once it is synced. Throws std::system_error.
    void save(const Seal& seal);
    // Without the sync. The last seal that was saved stays in the other place.
    void write(const Seal& seal);

private:
    std::filesystem::path path_;
    std::optional<File> file_;
    std::optional<Seal> newest_;
    std::size_t next_place_ = 0;
    bool has_lost_a_place_ = false;
    bool is_listed_ = false;  // its name in the folder is synced
};

}  // namespace emberline

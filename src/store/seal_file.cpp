#include "store/seal_file.h"

#include <fcntl.h>

#include <system_error>

namespace emberline {
namespace {

constexpr std::size_t sector_bytes = 4096;
constexpr std::size_t places = 2;

std::optional<Seal> read_place(const std::filesystem::path& path, std::size_t place) {
    for (int tries = read_tries; tries > 0; --tries) {
        try {
            return decode_seal(File{path, O_RDONLY}.read_at(place * sector_bytes, encode_seal({}).size()));
        } catch (const std::system_error&) {
            continue;
        }
    }
    return std::nullopt;
}

}  // namespace

SealFile::SealFile(std::filesystem::path path) : path_(std::move(path)) {
    bool are_both_whole = true;
    for (std::size_t place = 0; place < places; ++place) {
        const std::optional<Seal> seal = read_place(path_, place);
        are_both_whole = are_both_whole && seal;
        if (seal && (!newest_ || seal->commits > newest_->commits)) {
            newest_ = seal;
            next_place_ = (place + 1) % places;
        }
    }
    std::error_code absent;
    has_lost_a_place_ =
        !are_both_whole && std::filesystem::file_size(path_, absent) > sector_bytes && !absent;
}

// A seal follows its commit. So a power cut tears one only while the database is ahead of the other place.
bool SealFile::may_hide_more_than(std::uint64_t commits) const {
    return has_lost_a_place_ && (!newest_ || newest_->commits >= commits);
}

void SealFile::write(const Seal& seal) {
    if (!file_) {
        file_.emplace(path_, O_WRONLY | O_CREAT).give_to_folders_owner();
    }
    const Bytes stored = encode_seal(seal);
    for (std::size_t place = 0; place < places; ++place) {
        if (place == next_place_ || (has_lost_a_place_ && !newest_)) {
            file_->write_at(place * sector_bytes, std::string{stored.begin(), stored.end()});
        }
    }
}

void SealFile::save(const Seal& seal) {
    write(seal);
    file_.value().sync_content();
    if (!is_listed_) {
        sync_folder(path_.parent_path());
        is_listed_ = true;
    }
    newest_ = seal;
    next_place_ = (next_place_ + 1) % places;
}

}  // namespace emberline

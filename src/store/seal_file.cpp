#include "store/seal_file.h"

#include <fcntl.h>

#include <system_error>

namespace emberline {
namespace {

constexpr std::size_t sector_bytes = 4096;
constexpr std::size_t places = 2;
constexpr unsigned first_format_with_places = 3;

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

bool promises_copy(const Seal& saved) {
    return saved.format >= first_format_with_places && saved.commits > 0;
}

SealFile::SealFile(std::filesystem::path path) : path_(std::move(path)) {
    for (std::size_t place = 0; place < places; ++place) {
        const std::optional<Seal> seal = read_place(path_, place);
        lacks_a_place_ = lacks_a_place_ || !seal;
        if (seal && (!newest_ || seal->commits > newest_->commits)) {
            newest_ = seal;
            next_place_ = (place + 1) % places;
        }
    }
}

// A seal follows its commit. So a power cut tears one only while the database is ahead of the other place.
bool SealFile::may_hide_more_than(const Seal& saved) const {
    return promises_copy(saved) && lacks_a_place_ && (!newest_ || newest_->commits >= saved.commits);
}

bool SealFile::is_behind(const Seal& saved) const {
    return lacks_a_place_ || !newest_ || newest_->commits < saved.commits;
}

void SealFile::write(const Seal& seal) {
    if (!file_) {
        file_.emplace(path_, O_WRONLY | O_CREAT).give_to_folders_owner();
    }
    const Bytes stored = encode_seal(seal);
    for (std::size_t place = 0; place < places; ++place) {
        if (place == next_place_ || !newest_) {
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
    lacks_a_place_ = false;
    next_place_ = (next_place_ + 1) % places;
}

}  // namespace emberline

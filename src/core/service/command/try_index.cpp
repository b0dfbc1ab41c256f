#include "core/service/command/try_index.h"

#include <fmt/core.h>

#include "core/base/bits.h"
#include "core/disk/records.h"

namespace emberline {

namespace {

constexpr unsigned half_bits = 32;
constexpr std::size_t page_keys = 120;  // a record of under 1 KB, which SQLite keeps within one of its pages
constexpr std::uint64_t volume_pages = 512;
// An eighth more than the entries that count, for the entries that have several keys.
constexpr std::size_t volumes_max = tries_last_entries / (page_keys * volume_pages) * 9 / 8;

}  // namespace

TryIndex::TryIndex(const Records& records, WriteQueue& writes, std::string_view prefix)
    : writes_(writes), prefix_(prefix) {
    for (const auto& [record, bytes] : records_under(records, prefix_)) {
        BitReader in{bytes};
        std::vector<std::uint64_t> page(bytes.size() / sizeof(Key));
        std::ranges::generate(page, [&] { return in.bits(hash_bits); });
        if (page.empty() || record != record_of(page.front())) {
            writes_.erase(record);
            continue;
        }
        std::for_each(page.begin() + 1, page.end(),
                      [&](Key key) { volume_for(page.front(), key).keys.push_back(key); });
        page_ = std::move(page);
    }
    for (Volume& volume : volumes_) {
        std::ranges::sort(volume.keys);
    }
}

std::string TryIndex::record_of(std::uint64_t page) const {
    return fmt::format("{}{:010}", prefix_, page);
}

TryIndex::Volume& TryIndex::volume_for(std::uint64_t page, Key key) {
    if (volumes_.empty() || volumes_.back().number != page / volume_pages) {
        volumes_.push_back({.number = page / volume_pages, .first = lowest_bits(key, half_bits)});
        if (volumes_.size() > 1) {  // a short log takes no more memory than it needs
            volumes_.back().keys.reserve(page_keys * volume_pages);
        }
    }
    if (volumes_.size() > volumes_max) {
        for (std::uint64_t old = 0; old < volume_pages; ++old) {
            writes_.erase(record_of(volumes_.front().number * volume_pages + old));
        }
        volumes_.pop_front();
    }
    return volumes_.back();
}

void TryIndex::add(std::uint64_t hash, LogIndex index) {
    if (page_.size() > page_keys) {
        page_ = {page_.front() + 1};
    }
    const Key key = hash << half_bits | lowest_bits(index, half_bits);
    std::vector<Key>& keys = volume_for(page_.front(), key).keys;
    keys.insert(std::ranges::lower_bound(keys, key), key);
    page_.push_back(key);
    Bytes bytes(page_.size() * sizeof(Key));
    std::memcpy(bytes.data(), page_.data(), bytes.size());
    writes_.put(record_of(page_.front()), std::move(bytes));
}

LogIndex TryIndex::last_before(std::uint64_t hash, LogIndex end) const {
    LogIndex last = 0;
    for (const Volume& volume : volumes_) {
        const auto next =
            std::ranges::lower_bound(volume.keys, hash << half_bits | lowest_bits(end, half_bits));
        if (next != volume.keys.begin() && *std::prev(next) >> half_bits == lowest_bits(hash, half_bits)) {
            last = std::max(last, end - lowest_bits(end - *std::prev(next), half_bits));
        }
    }
    return last;
}

LogIndex TryIndex::dropped_through() const {
    return volumes_.empty() || volumes_.front().number == 0 ? 0 : volumes_.front().first;
}

std::vector<std::uint32_t> TryIndex::words_of(std::uint64_t hash) const {
    std::vector<std::uint32_t> words;
    for (const Volume& volume : volumes_) {
        for (auto key = std::ranges::lower_bound(volume.keys, hash << half_bits);
             key != volume.keys.end() && *key >> half_bits == lowest_bits(hash, half_bits); ++key) {
            words.push_back(static_cast<std::uint32_t>(*key));
        }
    }
    return words;
}

std::vector<LogIndex> TryIndex::find(std::uint64_t hash, LogIndex end) const {
    std::vector<LogIndex> found;
    for (const std::uint32_t word : words_of(hash)) {
        const LogIndex back = lowest_bits(end - word, half_bits);
        if (back > 0 && back < end && back <= tries_last_entries) {
            found.push_back(end - back);
        }
    }
    std::ranges::sort(found);
    found.erase(std::unique(found.begin(), found.end()), found.end());
    return found;
}

}  // namespace emberline

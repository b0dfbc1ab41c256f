#include "core/service/command/retry_index.h"

#include <fmt/core.h>

#include <ranges>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/service/command/address.h"
#include "core/service/command/command_body.h"
#include "core/service/command/retry_tag.h"

namespace emberline {

namespace {

// A key's second word, from its lowest bit: the state, whether it has a digest, that digest, and the index.
constexpr unsigned state_bits = 3;
constexpr unsigned digest_shift = state_bits + 1;
constexpr unsigned index_shift = digest_shift + 16;
static_assert(command_state_names.size() <= 1U << state_bits);

std::uint64_t fate_of(const RetryIndex::Key& key) {
    return key.index << index_shift | std::uint64_t{key.digest.value_or(0)} << digest_shift |
           (key.digest ? 1U : 0U) << state_bits | static_cast<std::uint64_t>(key.state);
}

RetryIndex::Key key_from(std::uint64_t hash, std::uint64_t fate) {
    RetryIndex::Key key{hash, fate >> index_shift, static_cast<CommandState>(lowest_bits(fate, state_bits))};
    if ((fate >> state_bits & 1U) != 0) {
        key.digest = static_cast<std::uint16_t>(fate >> digest_shift);
    }
    return key;
}

bool is_only_overtaken(const RetryIndex::Key& key) {
    return !key.digest && key.state == CommandState::cancelled;
}

std::string record_of(std::uint64_t page) {
    return fmt::format("{}{}", retry_page_key_prefix, page);
}

}  // namespace

RetryIndex::RetryIndex(const Records& records, WriteQueue& writes) : writes_(writes) {
    for (const auto& [record, bytes] : records_under(records, retry_page_key_prefix)) {
        BitReader in{bytes};
        Page page{in.number_up_to(log_index_max), static_cast<Stamp>(in.number_up_to(log_index_max))};
        page.keys.resize(in.number_up_to(retry_page_keys));
        for (auto& [hash, fate] : page.keys) {
            hash = in.bits(hash_bits);
            fate = in.bits(hash_bits);
        }
        if (in.ok() && record == record_of(page.number) && std::ranges::is_sorted(page.keys)) {
            mesh_time_ = std::max(mesh_time_, page.written);
            pages_.push_back(std::move(page));
        } else {
            writes_.erase(record);
        }
    }
    std::ranges::sort(pages_, {}, &Page::number);
    for (const auto& [record, bytes] : records_under(records, overtaken_key_prefix)) {
        BitReader in{bytes};
        Filter filter{static_cast<Stamp>(in.number_up_to(log_index_max)),
                      std::vector<RetryTag>(overtaken_max)};
        std::ranges::generate(filter.words, [&] { return in.bits(retry_tag_bits_max); });
        filter.unlisted_from = in.number_up_to(stems_end);
        if (in.ok()) {
            filters_[record] = std::move(filter);
        } else {
            writes_.erase(record);
        }
    }
    for (const auto& [record, bytes] : records_under(records, retry_index_key_prefix)) {
        BitReader in{bytes};
        const LogIndex index = in.number_up_to(log_index_max);
        std::ignore = in.number_up_to(log_index_max);
        const std::optional<StoredEntry> entry = decode_stored(in.rest());
        if (const std::optional<RetryTag> tag = entry ? open_entry(index, *entry).retry_tag : std::nullopt) {
            add_logged(index, *tag, entry.value().stamp);
        }
        writes_.erase(record);
    }
}

void RetryIndex::add_forgotten(const CommandRecord& command) {
    if (!command.submission.retry_key.empty()) {
        add({key_hash_of(command.submission), command.progress.index.value_or(0), command.progress.state,
             digest_of(command.submission)});
    }
}

void RetryIndex::add_logged(LogIndex index, RetryTag tag, Stamp stamp) {
    mesh_time_ = std::max(mesh_time_, stamp);
    add({.hash = stem_of(tag), .index = index});
}

void RetryIndex::add_overtaken(LogIndex index, const std::vector<RetryTag>& marks, Stamp stamp) {
    mesh_time_ = std::max(mesh_time_, stamp);
    if (!is_filter(marks)) {
        for (const RetryTag tag : marks) {
            add({.hash = stem_of(tag), .state = CommandState::cancelled});
        }
        return;
    }
    // It may name strangers, so it lasts no longer than the keys that it is for.
    const Filter filter{(stamp > 0 ? stamp : mesh_time_) + retry_keys_last / stamp_tick, marks};
    const auto& [record, kept] =
        *filters_.try_emplace(fmt::format("{}{}", overtaken_key_prefix, index), filter).first;
    save(record, kept);
}

void RetryIndex::add_list(const KeyList& list) {
    for (auto& [record, filter] : filters_) {
        if (list.from > filter.unlisted_from || list.to <= filter.unlisted_from ||
            list.filter != name_of_filter(filter.words)) {
            continue;
        }
        for (const std::uint64_t stem : list.stems) {
            add({.hash = stem, .state = CommandState::cancelled});
        }
        filter.unlisted_from = list.to;
        save(record, filter);
    }
}

void RetryIndex::save(const std::string& record, const Filter& filter) {
    BitWriter out;
    out.number(static_cast<std::uint64_t>(filter.end));
    for (const RetryTag word : filter.words) {
        out.bits(word, retry_tag_bits_max);
    }
    out.number(filter.unlisted_from);
    writes_.put(record, std::move(out).take());
}

void RetryIndex::add(const Key& key) {
    if (pages_.empty() || pages_.back().keys.size() == retry_page_keys) {
        pages_.push_back({.number = pages_.empty() ? 0 : pages_.back().number + 1});
    }
    if (pages_.size() > retry_pages_max) {
        drop_oldest();
    }
    Page& page = pages_.back();
    const PackedKey packed{key.hash, fate_of(key)};
    page.keys.insert(std::ranges::lower_bound(page.keys, packed), packed);
    page.written = mesh_time_;
    BitWriter out;
    out.number(page.number);
    out.number(static_cast<std::uint64_t>(page.written));
    out.number(page.keys.size());
    for (const auto& [hash, fate] : page.keys) {
        out.bits(hash, hash_bits);
        out.bits(fate, hash_bits);
    }
    writes_.put(record_of(page.number), std::move(out).take());
}

void RetryIndex::retire(Stamp mesh_time) {
    mesh_time_ = std::max(mesh_time_, mesh_time);
    while (pages_.size() > retry_pages_min &&
           mesh_time_ - pages_.front().written > retry_keys_last / stamp_tick) {
        drop_oldest();
    }
    std::erase_if(filters_, [this](const auto& one) {
        const bool is_spent = mesh_time_ > one.second.end || one.second.unlisted_from == stems_end;
        if (is_spent) {
            writes_.erase(one.first);
        }
        return is_spent;
    });
}

void RetryIndex::drop_oldest() {
    writes_.erase(record_of(pages_.front().number));
    pages_.pop_front();
}

std::vector<RetryIndex::Key> RetryIndex::find(const Submission& submission) const {
    const std::array hashes{key_hash_of(submission), stem_of(retry_tag_of(submission)),
                            stem_of(former_tag_of(submission)), stem_of(former_tag_as_typed(submission))};
    std::vector<Key> found = with_hashes(hashes);
    std::erase_if(found, is_only_overtaken);
    return found;
}

bool RetryIndex::is_overtaken(const Submission& submission) const {
    const std::uint64_t stem = stem_of(retry_tag_of(submission));
    return std::ranges::any_of(with_hashes(std::array{stem}), is_only_overtaken) ||
           std::ranges::any_of(filters_, [&](const auto& one) {
               return stem >= one.second.unlisted_from && filter_names(one.second.words, submission);
           });
}

std::vector<RetryIndex::Key> RetryIndex::with_hashes(std::span<const std::uint64_t> hashes) const {
    std::vector<Key> found;
    for (const Page& page : std::views::reverse(pages_)) {
        for (const std::uint64_t hash : hashes) {
            for (auto key = std::ranges::lower_bound(page.keys, PackedKey{hash, 0});
                 key != page.keys.end() && key->first == hash; ++key) {
                found.push_back(key_from(hash, key->second));
            }
        }
    }
    return found;
}

}  // namespace emberline

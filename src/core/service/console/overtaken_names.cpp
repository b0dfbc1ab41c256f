#include "core/service/console/overtaken_names.h"

#include <xxhash.h>

#include "core/base/bits.h"
#include "core/service/admin/admin_record.h"
#include "core/service/command/address.h"

// These hashes are in saved logs, so they must never change.
namespace emberline {

namespace {

// A routine command's tag is even, so the lowest bit tells a filter's words from tags.
constexpr RetryTag filter_flag = 1;
constexpr std::size_t word_bits = retry_tag_bits_max - 1;

struct Section {
    std::size_t first_word = 0;
    std::size_t words = 0;
    unsigned hashes = 0;
};
// Thousands of keys fill their section. The others then still spare other units, and other words.
constexpr Section key_section{0, 56, 10};
constexpr Section address_section{56, 4, 3};
constexpr Section payload_section{60, 4, 3};
static_assert(payload_section.first_word + payload_section.words == overtaken_max);

constexpr unsigned filter_name_bits = 32;
constexpr unsigned stem_bits = retry_tag_bits_max - tag_suffix_bits;
constexpr std::size_t list_stems_max = 192;  // they fit a command

Bytes write_key_list(const KeyList& list) {
    BitWriter out;
    out.bits(list.filter, filter_name_bits);
    out.bits(list.from, stem_bits);
    out.bits(list.to - 1, stem_bits);
    out.number(list.stems.size());
    for (const std::uint64_t stem : list.stems) {
        out.bits(stem, stem_bits);
    }
    return mark_key_list(out.bytes());
}

struct Bit {
    std::size_t word = 0;
    RetryTag mask = 0;
};

std::vector<Bit> bits_of(const Submission& routine) {
    std::vector<Bit> bits;
    const auto add = [&bits](Section section, ByteView bytes) {
        for (unsigned seed = 0; seed < section.hashes; ++seed) {
            const auto place = static_cast<std::size_t>(
                XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed) % (section.words * word_bits));
            bits.push_back({section.first_word + place / word_bits, RetryTag{2} << place % word_bits});
        }
    };
    BitWriter units;
    for (const NodeId target : routine.targets) {
        units.bits(static_cast<std::uint64_t>(target), node_bits);
    }
    add(key_section, Bytes(routine.retry_key.begin(), routine.retry_key.end()));
    add(address_section,
        routine.zone.empty() ? std::move(units).take() : Bytes(routine.zone.begin(), routine.zone.end()));
    add(payload_section, routine.payload);
    return bits;
}

}  // namespace

void OvertakenNames::add(const Submission& routine) {
    if (routine.retry_key.empty()) {
        return;
    }
    tags_.insert(retry_tag_of(routine));
    filter_.resize(overtaken_max, filter_flag);
    for (const Bit bit : bits_of(routine)) {
        filter_[bit.word] |= bit.mask;
    }
}

std::vector<RetryTag> OvertakenNames::marks() const {
    return tags_.size() > overtaken_max ? filter_ : std::vector(tags_.begin(), tags_.end());
}

std::vector<Bytes> OvertakenNames::lists() const {
    if (tags_.size() <= overtaken_max) {
        return {};
    }
    std::vector<Bytes> payloads;
    KeyList list{.filter = name_of_filter(filter_), .to = stems_end};
    for (const RetryTag tag : tags_) {
        if (list.stems.size() == list_stems_max) {
            payloads.push_back(write_key_list({list.filter, list.from, stem_of(tag), list.stems}));
            list.from = stem_of(tag);
            list.stems.clear();
        }
        list.stems.push_back(stem_of(tag));
    }
    payloads.push_back(write_key_list(list));
    return payloads;
}

std::optional<KeyList> read_key_list(ByteView payload) {
    BitReader in{key_list_in(payload)};
    KeyList list{static_cast<std::uint32_t>(in.bits(filter_name_bits)), in.bits(stem_bits),
                 in.bits(stem_bits) + 1};
    list.stems.resize(in.number_up_to(list_stems_max));
    std::ranges::generate(list.stems, [&] { return in.bits(stem_bits); });
    return in.ok() ? std::optional{std::move(list)} : std::nullopt;
}

bool is_filter(std::span<const RetryTag> marks) {
    return marks.size() == overtaken_max && (marks.front() & filter_flag) != 0;
}

std::uint32_t name_of_filter(std::span<const RetryTag> filter) {
    BitWriter words;
    for (const RetryTag word : filter) {
        words.bits(word, retry_tag_bits_max);
    }
    return static_cast<std::uint32_t>(XXH3_64bits(words.bytes().data(), words.bytes().size()));
}

bool filter_names(std::span<const RetryTag> filter, const Submission& routine) {
    return std::ranges::all_of(bits_of(routine), [&](Bit bit) { return (filter[bit.word] & bit.mask) != 0; });
}

}  // namespace emberline

#include "core/service/console/former_filter.h"

#include <xxhash.h>

#include "core/service/admin/admin_record.h"
#include "core/service/command/command_body.h"
#include "core/service/console/tagging.h"

// These hashes are in saved logs, so they must never change.
namespace emberline {
namespace {

constexpr unsigned filter_name_bits = 32;
constexpr std::size_t word_bits =
    retry_tag_bits_max - 1;  // the lowest bit is set, as in no routine command's tag

struct Section {
    std::size_t first_word = 0;
    std::size_t words = 0;
    unsigned hashes = 0;
};
constexpr Section key_section{0, 56, 10};
constexpr Section address_section{56, 4, 3};
constexpr Section payload_section{60, 4, 3};

bool has_bits_of(const Entry& entry, Section section, ByteView bytes) {
    for (unsigned seed = 0; seed < section.hashes; ++seed) {
        const auto place = static_cast<std::size_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed) %
                                                    (section.words * word_bits));
        if ((entry.overtaken[section.first_word + place / word_bits] & RetryTag{2} << place % word_bits) ==
            0) {
            return false;
        }
    }
    return true;
}

Bytes address_of(const Submission& routine) {
    BitWriter units;
    for (const NodeId target : routine.targets) {
        units.bits(static_cast<std::uint64_t>(target), node_bits);
    }
    return routine.zone.empty() ? std::move(units).take() : Bytes(routine.zone.begin(), routine.zone.end());
}

}  // namespace

std::optional<FormerKeyList> former_key_list_in(const Entry& entry) {
    constexpr unsigned stem_bits = 40;
    constexpr std::size_t stems_max = 192;
    BitReader in{key_list_in(entry.payload)};
    FormerKeyList list{in.bits(filter_name_bits), in.bits(stem_bits), in.bits(stem_bits)};
    list.stems.resize(static_cast<std::size_t>(in.number_up_to(stems_max)));
    std::ranges::generate(list.stems, [&] { return in.bits(stem_bits); });
    return in.ok() ? std::optional{std::move(list)} : std::nullopt;
}

bool has_former_filter(const Entry& entry) {
    return !try_tag_of(entry) &&
           entry.overtaken.size() == payload_section.first_word + payload_section.words &&
           entry.overtaken.front() % 2 == 1;
}

std::uint64_t name_of_former_filter(const Entry& entry) {
    BitWriter words;
    for (const RetryTag word : entry.overtaken) {
        words.bits(word, retry_tag_bits_max);
    }
    return lowest_bits(XXH3_64bits(words.bytes().data(), words.bytes().size()), filter_name_bits);
}

bool former_filter_may_name(const Entry& entry, const Submission& retry) {
    return has_former_filter(entry) &&
           has_bits_of(entry, key_section, Bytes(retry.retry_key.begin(), retry.retry_key.end())) &&
           has_bits_of(entry, payload_section, retry.payload) &&
           (goes_by_names(retry) || has_bits_of(entry, address_section, address_of(retry)));
}

}  // namespace emberline

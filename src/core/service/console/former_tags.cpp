#include "core/service/console/former_tags.h"

#include <xxhash.h>

#include "core/base/short_text.h"
#include "core/disk/records.h"
#include "core/service/command/command_body.h"
#include "core/service/command/repeats.h"

namespace emberline {

namespace {

constexpr unsigned suffix_bits = 6;
constexpr unsigned key_hash_suffix_bits = 24;  // all but a tag's stem

std::uint64_t hash_of(const BitWriter& fields) {
    return XXH3_64bits(fields.bytes().data(), fields.bytes().size());
}

void write_key(BitWriter& out, const Submission& submission, Ticket ticket) {
    out.blob(Bytes(submission.retry_key.begin(), submission.retry_key.end()));
    out.number(submission.retry_key.empty() ? ticket : 0);
}

void write_units(BitWriter& out, const Submission& submission) {
    if (submission.zone.empty()) {
        for (const NodeId target : submission.targets) {
            out.bits(static_cast<std::uint64_t>(target), node_bits);
        }
    }
}

RetryTag tag_of_format_3(const Submission& submission, Ticket ticket) {
    BitWriter key;
    write_key(key, submission, ticket);
    BitWriter units;
    write_units(units, submission);
    const std::uint64_t suffix = hash_of(units) << 1U | (submission.urgent ? 1U : 0U);
    return hash_of(key) >> key_hash_suffix_bits << suffix_bits | lowest_bits(suffix, suffix_bits);
}

RetryTag tag_of_format_2(const Submission& submission, Ticket ticket, const std::string& zone,
                         const std::string& subject) {
    BitWriter out;
    write_key(out, submission, ticket);
    out.number(submission.if_quiet_since ? *submission.if_quiet_since + 1 : 0);
    write_units(out, submission);
    if (!zone.empty() || !subject.empty()) {
        write_short_text(out, zone);
        write_short_text(out, subject);
    }
    const bool is_long = submission.payload.size() >= short_tag_payload_bytes_min;
    return lowest_bits(hash_of(out), is_long ? retry_tag_bits_min : retry_tag_bits_max);
}

// After the page's number and time, each key has a hash and a second word. In that, bit 3 says that the hash
// is the key's whole one and not a stem, and the index starts at bit 20.
void take_page(ByteView page, TryIndex& index) {
    constexpr std::uint64_t whole_flag = 8;
    constexpr unsigned index_shift = 20;
    BitReader in{page};
    std::ignore = in.number();
    std::ignore = in.number();
    for (std::uint64_t left = in.number_up_to(page.size()); left > 0; --left) {
        const std::uint64_t hash = in.bits(hash_bits);
        if (const std::uint64_t fate = in.bits(hash_bits); fate >> index_shift > 0) {
            index.add((fate & whole_flag) != 0 ? hash >> key_hash_suffix_bits : hash, fate >> index_shift);
        }
    }
}

}  // namespace

std::array<RetryTag, 3> former_tags_of(const Submission& submission, Ticket ticket) {
    const auto either = [](const std::string& typed, const std::string& plain) {
        return typed.empty() ? plain : typed;
    };
    return {tag_of_format_3(submission, ticket),
            tag_of_format_2(submission, ticket, submission.zone, submission.subject),
            tag_of_format_2(submission, ticket, either(submission.former_zone, submission.zone),
                            either(submission.former_subject, submission.subject))};
}

std::uint64_t hash_of_untagged(ByteView payload) {
    return XXH3_64bits(payload.data(), payload.size());
}

void take_former_keys(const Records& records, WriteQueue& writes, TryIndex& index) {
    for (const auto& [record, bytes] : records_under(records, "console/keys/")) {
        take_page(bytes, index);
    }
    for (const auto& [record, bytes] : records_under(records, "console/logged/")) {
        BitReader in{bytes};
        const LogIndex place = in.number_up_to(log_index_max);
        std::ignore = in.number();
        const std::optional<StoredEntry> entry = decode_stored(in.rest());
        if (const std::optional<RetryTag> tag = entry ? open_entry(place, *entry).retry_tag : std::nullopt) {
            index.add(stem_of(*tag), place);
        }
    }
    for (const char* prefix : {"console/keys/", "console/logged/", "console/overtaken/"}) {
        for (const auto& [record, bytes] : records_under(records, prefix)) {
            writes.erase(record);
        }
    }
}

}  // namespace emberline

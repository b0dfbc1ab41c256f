#include "core/service/command/retry_tag.h"

#include <xxhash.h>

#include "core/base/short_text.h"
#include "core/service/command/command_body.h"

// These hashes are in saved logs and records, so they must never change.
namespace emberline {

namespace {

static_assert(retry_tag_bits_max - tag_suffix_bits == hash_bits - key_hash_suffix_bits);

constexpr std::size_t short_tag_payload_bytes_min = 180;
constexpr std::size_t short_tag_payload_bytes_max = 221;  // a longer one takes two frames anyway

std::uint64_t hash_of(const BitWriter& fields) {
    return XXH3_64bits(fields.bytes().data(), fields.bytes().size());
}

void write_key(BitWriter& out, const Submission& submission, Ticket ticket) {
    out.blob(Bytes(submission.retry_key.begin(), submission.retry_key.end()));
    out.number(submission.retry_key.empty() ? ticket : 0);
}

void write_condition(BitWriter& out, const Submission& submission) {
    out.number(submission.if_quiet_since ? *submission.if_quiet_since + 1 : 0);
}

void write_units(BitWriter& out, const Submission& submission) {
    if (submission.zone.empty()) {
        for (const NodeId target : submission.targets) {
            out.bits(static_cast<std::uint64_t>(target), node_bits);
        }
    }
}

void write_names(BitWriter& out, const Submission& submission) {
    if (!submission.zone.empty() || !submission.subject.empty()) {
        write_short_text(out, submission.zone);
        write_short_text(out, submission.subject);
    }
}

bool is_long(const Submission& submission) {
    return submission.payload.size() >= short_tag_payload_bytes_min;
}

bool is_broadcast(const Submission& submission) {
    return submission.targets.empty() && submission.address_fault.empty();
}

bool is_same_name(const std::string& one, const std::string& other) {
    return one == other || plain_name(one) == plain_name(other);
}

}  // namespace

std::uint64_t key_hash_of(const Submission& submission, Ticket ticket) {
    BitWriter key;
    write_key(key, submission, ticket);
    return hash_of(key);
}

RetryTag retry_tag_of(const Submission& submission, Ticket ticket) {
    BitWriter units;
    write_units(units, submission);
    const std::uint64_t suffix = hash_of(units) << 1U | (submission.urgent ? 1U : 0U);
    return key_hash_of(submission, ticket) >> key_hash_suffix_bits << tag_suffix_bits |
           lowest_bits(suffix, tag_suffix_bits);
}

RetryTag former_tag_of(const Submission& submission, Ticket ticket) {
    BitWriter name;
    write_key(name, submission, ticket);
    write_condition(name, submission);
    write_units(name, submission);
    write_names(name, submission);
    return lowest_bits(hash_of(name), is_long(submission) ? retry_tag_bits_min : retry_tag_bits_max);
}

RetryTag former_tag_as_typed(const Submission& submission, Ticket ticket) {
    if (submission.former_zone.empty() && submission.former_subject.empty()) {
        return former_tag_of(submission, ticket);
    }
    Submission typed = submission;
    typed.zone = typed.former_zone.empty() ? typed.zone : typed.former_zone;
    typed.subject = typed.former_subject.empty() ? typed.subject : typed.former_subject;
    return former_tag_of(typed, ticket);
}

RetryTag tag_to_send(const Submission& submission, Ticket ticket) {
    const bool is_drawn = submission.first_try || submission.retry_key.empty();
    const bool fills_a_frame =
        is_long(submission) && submission.payload.size() <= short_tag_payload_bytes_max;
    return is_drawn && fills_a_frame ? former_tag_of(submission, ticket) : retry_tag_of(submission, ticket);
}

std::uint64_t hash_of_names(std::string_view list) {
    return list.find_first_not_of("0123456789, ") == std::string_view::npos
               ? 0
               : XXH3_64bits(list.data(), list.size());
}

bool is_same_command(const Submission& first, const Submission& retry) {
    const auto typed = [](const Submission& one) {
        return std::tie(one.payload, one.if_quiet_since, one.urgent);
    };
    const bool has_same_units =
        (first.names_typed != 0 && first.names_typed == retry.names_typed) ||
        (first.targets == retry.targets && (!retry.targets.empty() || is_broadcast(retry)));
    return typed(first) == typed(retry) && is_same_name(first.zone, retry.zone) &&
           is_same_name(first.subject, retry.subject) && (!first.zone.empty() || has_same_units);
}

std::uint16_t digest_of(const Submission& submission) {
    BitWriter fields;
    fields.blob(submission.payload);
    fields.flag(submission.urgent);
    write_condition(fields, submission);
    write_names(fields, submission);
    write_units(fields, submission);
    return static_cast<std::uint16_t>(hash_of(fields));
}

bool has_content_of(const Submission& submission, const Entry& entry) {
    const bool has_same_units =
        entry.zone || (entry.targets.empty() ? is_broadcast(submission)
                                             : std::ranges::includes(submission.targets, entry.targets));
    return submission.payload == entry.payload && submission.if_quiet_since == entry.if_quiet_since &&
           has_same_units && is_same_name(submission.subject, entry.subject) &&
           is_same_name(submission.zone, entry.zone ? entry.zone->name : "");
}

bool is_try_of(const Submission& submission, Ticket ticket, const Entry& entry) {
    return has_content_of(submission, entry) && (entry.retry_tag == retry_tag_of(submission, ticket) ||
                                                 entry.retry_tag == former_tag_of(submission, ticket) ||
                                                 entry.retry_tag == former_tag_as_typed(submission, ticket));
}

bool is_too_short_for(const Submission& submission, const Entry& entry) {
    return submission.first_try && is_long(submission) && entry.retry_tag != retry_tag_of(submission);
}

bool has_key_taken_by(const Submission& submission, const Entry& entry) {
    return !submission.retry_key.empty() && !submission.first_try && entry.retry_tag &&
           stem_of(*entry.retry_tag) == stem_of(retry_tag_of(submission)) && !is_try_of(submission, 0, entry);
}

}  // namespace emberline

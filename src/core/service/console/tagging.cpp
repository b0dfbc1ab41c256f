#include "core/service/console/tagging.h"

#include <xxhash.h>

#include "core/base/bits.h"
#include "core/base/short_text.h"

// These hashes are in saved logs and records, so they must never change.
namespace emberline {

namespace {

void write_text(BitWriter& out, const std::string& text) {
    out.blob(Bytes(text.begin(), text.end()));
}

void write_words(BitWriter& out, const Submission& submission) {
    out.blob(submission.payload);
    out.flag(submission.urgent);
    out.number(submission.if_quiet_since ? *submission.if_quiet_since + 1 : 0);
    write_text(out, plain_name(submission.zone));
    // Not as it travels, which may be cut short.
    write_text(
        out, plain_name(submission.former_subject.empty() ? submission.subject : submission.former_subject));
}

void write_address(BitWriter& out, const Submission& submission, std::uint64_t names_typed) {
    out.bits(names_typed, hash_bits);
    if (submission.zone.empty() && names_typed == 0) {
        for (const NodeId target : submission.targets) {
            out.bits(static_cast<std::uint64_t>(target), node_bits);
        }
    }
}

bool is_broadcast(const Submission& submission) {
    return submission.targets.empty() && submission.address_fault.empty();
}

Submission with_blank_condition(Submission submission) {
    submission.if_quiet_since = 0;
    return submission;
}

bool is_same_name(const std::string& one, const std::string& other) {
    return one == other || subject_name(one) == subject_name(other);
}

}  // namespace

bool is_uuid(std::string_view key) {
    constexpr std::string_view shape = "00000000-0000-0000-0000-000000000000";
    constexpr std::string_view digits = "0123456789abcdefABCDEF";
    return std::ranges::equal(key, shape, [&](char given, char wanted) {
        return wanted == '-' ? given == '-' : digits.find(given) != std::string_view::npos;
    });
}

std::string plain_key(std::string key) {
    if (is_uuid(key)) {
        for (char& digit : key) {
            digit = digit >= 'A' && digit <= 'F' ? static_cast<char>(digit - 'A' + 'a') : digit;
        }
    }
    return key;
}

TryTag tag_of(const Submission& submission, NodeId console, Ticket ticket) {
    return submission.if_quiet_since ? tag_of_format_4(with_blank_condition(submission), console, ticket)
                                     : tag_of_format_4(submission, console, ticket);
}

TryTag tag_of_format_4(const Submission& submission, NodeId console, Ticket ticket) {
    BitWriter out;
    write_text(out, plain_key(submission.retry_key));
    out.number(submission.retry_key.empty() ? ticket : 0);
    out.bits(static_cast<std::uint64_t>(is_uuid(submission.retry_key) ? no_node : console), node_bits);
    write_words(out, submission);
    write_address(out, submission, submission.names_typed);
    return {lowest_bits(XXH3_64bits(out.bytes().data(), out.bytes().size()), retry_tag_bits_max)};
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

std::vector<std::uint64_t> hashes_of(const Submission& submission) {
    std::vector<std::uint64_t> names;
    const auto add = [&](std::uint64_t names_typed) {
        BitWriter out;
        write_text(out, plain_key(submission.retry_key));
        write_words(out, submission);
        write_address(out, submission, names_typed);
        names.push_back(XXH3_64bits(out.bytes().data(), out.bytes().size()));
    };
    if (goes_by_names(submission)) {
        add(submission.names_typed);
    }
    if (!goes_by_names(submission) || !submission.targets.empty()) {
        add(0);
    }
    return names;
}

bool has_condition_read_anew(const Submission& first, const Submission& retry) {
    return first.if_quiet_since && retry.if_quiet_since && first.if_quiet_since != retry.if_quiet_since &&
           is_same_command(with_blank_condition(first), with_blank_condition(retry));
}

bool has_content_of(const Submission& submission, const Entry& entry) {
    const bool has_same_units =
        entry.zone || (entry.targets.empty() ? is_broadcast(submission)
                                             : std::ranges::includes(submission.targets, entry.targets));
    return submission.payload == entry.payload && submission.if_quiet_since == entry.if_quiet_since &&
           has_same_units && is_same_name(submission.subject, entry.subject) &&
           is_same_name(submission.zone, entry.zone ? entry.zone->name : "");
}

}  // namespace emberline

#include "core/service/console/former_tags.h"

#include <xxhash.h>

#include "core/base/short_text.h"
#include "core/disk/records.h"
#include "core/service/command/command_body.h"
#include "core/service/command/repeats.h"
#include "core/service/console/former_filter.h"
#include "core/service/console/tagging.h"

namespace emberline {

namespace {

constexpr unsigned suffix_bits = 6;
constexpr unsigned key_hash_suffix_bits = 24;  // all but a tag's stem
constexpr std::uint64_t trace_of_filters = 0x9e37'79b9'7f4a'7c15;
constexpr CommandEnding lasting_doubt{.from_format_1 = true};  // no search of the log ends it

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

void write_names(BitWriter& out, const std::string& zone, const std::string& subject) {
    if (!zone.empty() || !subject.empty()) {
        write_short_text(out, zone);
        write_short_text(out, subject);
    }
}

std::uint64_t key_hash_of(const Submission& submission, Ticket ticket = 0) {
    BitWriter key;
    write_key(key, submission, ticket);
    return hash_of(key);
}

std::uint64_t key_stem_of(const Submission& submission, Ticket ticket = 0) {
    return key_hash_of(submission, ticket) >> key_hash_suffix_bits;
}

std::uint16_t digest_of(const Submission& submission) {
    BitWriter out;
    out.blob(submission.payload);
    out.flag(submission.urgent);
    out.number(submission.if_quiet_since ? *submission.if_quiet_since + 1 : 0);
    write_names(out, submission.zone, submission.subject);
    write_units(out, submission);
    return static_cast<std::uint16_t>(hash_of(out));
}

std::uint64_t name_with_digest(std::uint64_t key_hash, std::uint16_t digest) {
    return key_hash + digest + 1;
}

bool can_be_overtaken(const Submission& submission) {
    return !submission.urgent && !submission.targets.empty();
}

RetryTag tag_of_format_3(const Submission& submission, Ticket ticket) {
    BitWriter units;
    write_units(units, submission);
    const std::uint64_t suffix = hash_of(units) << 1U | (submission.urgent ? 1U : 0U);
    return key_stem_of(submission, ticket) << suffix_bits | lowest_bits(suffix, suffix_bits);
}

RetryTag tag_of_format_2(const Submission& submission, Ticket ticket, const std::string& zone,
                         const std::string& subject) {
    BitWriter out;
    write_key(out, submission, ticket);
    out.number(submission.if_quiet_since ? *submission.if_quiet_since + 1 : 0);
    write_units(out, submission);
    write_names(out, zone, subject);
    const bool is_long = submission.payload.size() >= short_tag_payload_bytes_min;
    return lowest_bits(hash_of(out), is_long ? retry_tag_bits_min : retry_tag_bits_max);
}

// After the page's number and time, each key has a hash and a second word. From its lowest bit, that has the
// state (3), whether the hash is the key's whole one and not a stem (1), a digest (16) and the index.
void take_page(ByteView page, TryIndex& index, Endings& endings) {
    constexpr std::uint64_t whole_flag = 8;
    constexpr unsigned digest_shift = 4;
    constexpr unsigned index_shift = 20;
    BitReader in{page};
    std::ignore = in.number();
    std::ignore = in.number();
    for (std::uint64_t left = in.number_up_to(page.size()); left > 0; --left) {
        const std::uint64_t hash = in.bits(hash_bits);
        const std::uint64_t fate = in.bits(hash_bits);
        const bool is_whole = (fate & whole_flag) != 0;
        const auto state = static_cast<CommandState>(fate % whole_flag);
        if (fate >> index_shift > 0) {
            index.add(is_whole ? hash >> key_hash_suffix_bits : hash, fate >> index_shift);
        } else if (is_whole) {
            const bool is_sure = state > CommandState::accepted && state != CommandState::in_doubt;
            endings.keep(name_with_digest(hash, static_cast<std::uint16_t>(fate >> digest_shift)),
                         is_sure ? CommandEnding{state, state == CommandState::cancelled} : lasting_doubt);
            endings.keep(hash, lasting_doubt);
        } else if (state == CommandState::cancelled) {
            endings.keep(hash, lasting_doubt);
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

std::uint64_t hash_of_targeted(ByteView payload, std::span<const NodeId> targets) {
    BitWriter out;
    out.blob(payload);
    write_units(out, {.targets = {targets.begin(), targets.end()}});
    return ~hash_of(out);
}

std::vector<std::uint64_t> traces_in(const Entry& entry) {
    if (has_former_filter(entry)) {
        return {trace_of_filters};
    }
    const std::optional<FormerKeyList> list = former_key_list_in(entry);
    std::vector<std::uint64_t> traces;
    if (list) {
        traces = list->stems;
        traces.push_back(list->filter);
    }
    return traces;
}

bool is_list_for(const Entry& entry, const Entry& urgent, const Submission& retry) {
    const std::optional<FormerKeyList> list = former_key_list_in(entry);
    const std::uint64_t stem = key_stem_of(retry);
    return list && list->filter == name_of_former_filter(urgent) && list->first <= stem && stem <= list->last;
}

std::vector<std::uint64_t> traces_of(const Submission& retry) {
    const std::uint64_t stem = key_stem_of(retry);
    std::vector traces{stem, trace_of_filters};
    if (goes_by_names(retry)) {
        for (std::uint64_t suffix = 0; suffix < 1U << suffix_bits; suffix += 2) {
            traces.push_back(stem << suffix_bits | suffix);
        }
    }
    return traces;
}

bool may_speak_of(const Entry& entry, const Submission& retry) {
    const std::uint64_t stem = key_stem_of(retry);
    const auto has_stem = [&](RetryTag tag) { return stem_of(tag) == stem; };
    const bool is_listed =
        std::ranges::count(former_key_list_in(entry).value_or(FormerKeyList{}).stems, stem) > 0;
    if (can_be_overtaken(retry) && (is_listed || former_filter_may_name(entry, retry) ||
                                    std::ranges::any_of(entry.overtaken, has_stem))) {
        return true;
    }
    if (!goes_by_names(retry) || !entry.retry_tag || entry.targets.empty()) {
        return false;
    }
    Submission then = retry;
    then.targets = entry.targets;
    const RetryTag tag = *entry.retry_tag;
    return has_content_of(then, entry) && ((has_stem(tag) && (tag % 2 == 1) == retry.urgent) ||
                                           std::ranges::count(former_tags_of(then, 0), tag) > 0);
}

// A digest is of the units that the names meant then. A stem says only that the key was overtaken somewhere.
std::optional<CommandEnding> former_ending(const Endings& endings, const Submission& retry) {
    const std::uint64_t hash = key_hash_of(retry);
    std::optional<CommandEnding> ending = endings.find(name_with_digest(hash, digest_of(retry)));
    if (ending || retry.first_try) {
        return ending;
    }
    if (goes_by_names(retry)) {
        ending = endings.find(hash);
    }
    return ending || !can_be_overtaken(retry) ? ending : endings.find(key_stem_of(retry));
}

void take_former_keys(const Records& records, WriteQueue& writes, TryIndex& index, Endings& endings) {
    for (const auto& [record, bytes] : records_under(records, "console/keys/")) {
        take_page(bytes, index, endings);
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

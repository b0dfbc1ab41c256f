#include "core/entry/command_body.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/base/two_way.h"
#include "core/entry/address.h"
#include "core/entry/compression.h"

namespace emberline {

namespace {

using namespace two_way;

constexpr unsigned target_count_bits = 3;
constexpr unsigned target_bits = 16;
constexpr unsigned waited_bits = 8;
constexpr unsigned index_order = 11;
static_assert(few_targets_max == 1U << target_count_bits);

// The fields of an extended body. The head's last two bits are the kind of proof.
constexpr unsigned tag_field = 1;
constexpr unsigned address_field = 2;
constexpr unsigned expiry_field = 4;
constexpr unsigned zones_field = 8;
constexpr unsigned subject_field = 16;
constexpr unsigned field_bits = 7;
constexpr unsigned proof_shift = 5;

// The two usual commands are the ones nearest to filling a frame, so each has a brief form: a head of two
// bits, a short tag, and for the second one target and its wait.
constexpr unsigned brief_broadcast = tag_field;
constexpr unsigned brief_targeted =
    tag_field | address_field | static_cast<unsigned>(ProofKind::macs) << proof_shift;
constexpr unsigned brief_target_order = 10;
constexpr unsigned brief_waited_order = 1;

// A body with only an address has a kind of its own, so this first byte is free. An extended head follows it.
constexpr unsigned compressed_mark = 1U | address_field << 1U;
constexpr unsigned compressed_mark_bits = 1 + field_bits;

// No earlier release set the zones' flag without the address's or the tag's. So that announces the form of a
// command with a span, in which only the expiry's flag keeps its meaning.
constexpr unsigned spanned_mask = tag_field | address_field | zones_field | subject_field;
constexpr unsigned spanned_fields = zones_field;

constexpr Stamp span_step = 4;
constexpr std::uint64_t span_steps_max = (std::uint64_t{1} << packed_stamp_bits_max) / span_step;
constexpr unsigned span_end_order = 6;
constexpr unsigned span_width_order = 2;
constexpr unsigned clock_span_end_order = 16;
constexpr unsigned giver_name_bits = 16;
constexpr unsigned giver_count_bits = 32;
constexpr std::array<std::string_view, 3> usual_topics{"", gate_topic, siren_topic};
constexpr unsigned usual_topic_bits = 2;

struct Head {
    unsigned fields = 0;
    bool is_brief = false;
    bool has_try_tag = false;  // a brief body says so after its fields
    bool is_compressed = false;

    [[nodiscard]] bool has(unsigned field) const { return (fields & field) != 0; }
    [[nodiscard]] ProofKind proof() const { return static_cast<ProofKind>(fields >> proof_shift); }
    [[nodiscard]] bool has_span() const { return (fields & spanned_mask) == spanned_fields; }
};

// An expiry is a binary floating-point number, if that holds it exactly. The last shift is an escape, for any
// other expiry, a long wait and a lead.
constexpr unsigned expiry_digit_bits = 7;
constexpr unsigned expiry_shift_bits = 5;
constexpr unsigned expiry_escape = (1U << expiry_shift_bits) - 1;

// The address also carries the seconds waited. A command that has those but no target is addressed to
// no_node.
bool has_address(const Entry& entry) {
    return !entry.targets.empty() || entry.waited_s > 0 || entry.zone || !entry.subject.empty();
}

bool has_zones(const Entry& entry) {
    return entry.zone || !entry.quiet_zones.empty() || !entry.passed_by.empty() || !entry.overtaken.empty() ||
           entry.by_name || entry.roster_number > 0;
}

bool has_times(const Entry& entry) {
    return entry.expires_after_s || entry.long_wait_s || entry.lead;
}

unsigned fields_of(const Entry& entry) {
    return (entry.retry_tag ? tag_field : 0U) | (has_address(entry) ? address_field : 0U) |
           (has_times(entry) ? expiry_field : 0U) | (has_zones(entry) ? zones_field : 0U) |
           (entry.subject.empty() ? 0U : subject_field) |
           static_cast<unsigned>(entry.proof.kind) << proof_shift;
}

Head head_of(const Entry& entry) {
    const unsigned fields = fields_of(entry);
    if (entry.span) {
        return {(fields & ~spanned_mask) | spanned_fields};
    }
    const bool has_one_target =
        fields == brief_targeted && entry.targets.size() == 1 && !entry.if_quiet_since;
    if (try_tag_of(entry)) {
        return {fields, has_one_target, true};
    }
    return {fields, (has_one_target || fields == brief_broadcast) &&
                        entry.retry_tag.value() >> retry_tag_bits_min == 0};
}

// Two bits choose one of these, or announce that the flags follow one by one.
constexpr std::array<TryTag, 3> usual_flags{
    {{.is_checked = true}, {.is_short = true, .is_checked = true}, {.is_short = true}}};
constexpr unsigned usual_flags_bits = 2;

// Usual flags are never spelled out, so these are free to announce a field.
constexpr TryTag announces_unseen{.is_short = true};
constexpr unsigned unseen_order = 5;

void write_flags(BitWriter& out, const TryTag& tag) {
    out.bits(usual_flags.size(), usual_flags_bits);
    for (const bool flag : {tag.is_short, tag.is_checked, tag.is_remainder, tag.demands_proof}) {
        out.flag(flag);
    }
}

// All of a try's tag but the low bits of its hash.
void code_tag_end(BitWriter& out, const Entry& entry) {
    TryTag tag = try_tag_of(entry).value();
    if (entry.unseen) {
        write_flags(out, announces_unseen);
        out.number(*entry.unseen, unseen_order);
    }
    const std::uint64_t hash = std::exchange(tag.hash, 0);
    const auto usual = static_cast<std::size_t>(std::ranges::find(usual_flags, tag) - usual_flags.begin());
    usual < usual_flags.size() ? out.bits(usual, usual_flags_bits) : write_flags(out, tag);
    if (!tag.is_short) {
        out.bits(hash >> retry_tag_bits_min, retry_tag_bits_max - retry_tag_bits_min);
    }
}

void code_tag_end(BitReader& in, Entry& entry) {
    const auto usual = static_cast<std::size_t>(in.bits(usual_flags_bits));
    TryTag tag = usual < usual_flags.size() ? usual_flags.at(usual)
                                            : TryTag{0, in.flag(), in.flag(), in.flag(), in.flag()};
    if (usual == usual_flags.size() && tag == announces_unseen && !entry.unseen) {
        entry.unseen = static_cast<std::uint32_t>(in.number_up_to(unseen_max, unseen_order));
        return code_tag_end(in, entry);
    }
    tag.hash = entry.retry_tag.value() | in.bits(tag.is_short ? 0 : retry_tag_bits_max - retry_tag_bits_min)
                                             << retry_tag_bits_min;
    entry.retry_tag = packed(tag);
}

void code_try_tag(auto& io, auto& entry) {
    bits(io, value(io, entry.retry_tag), retry_tag_bits_min);
    code_tag_end(io, entry);
}

void code_former_tag(auto& io, auto& tag) {
    bits(io, tag, flag(io, tag >> retry_tag_bits_min != 0) ? retry_tag_bits_max : retry_tag_bits_min);
}

void code_times(auto& io, auto& entry) {
    const std::uint32_t expiry = entry.expires_after_s.value_or(0);
    const auto least_shift = static_cast<unsigned>(std::bit_width(expiry >> expiry_digit_bits));
    const bool is_exact = !entry.long_wait_s && !entry.lead && lowest_bits(expiry, least_shift) == 0;
    const unsigned shift = bits(io, is_exact ? least_shift : expiry_escape, expiry_shift_bits);
    if (shift != expiry_escape) {
        set(io, entry.expires_after_s, bits(io, expiry >> shift, expiry_digit_bits) << shift);
        return;
    }
    maybe(io, entry.expires_after_s, [&](auto& seconds) { bits(io, seconds, carried_seconds_bits); });
    maybe(io, entry.long_wait_s, [&](auto& seconds) { bits(io, seconds, carried_seconds_bits); });
    maybe(io, entry.lead, [&](auto& ticks) { bits(io, ticks, carried_lead_bits); });
}

void code_targets(BitWriter& out, const Entry& entry) {
    const auto targets =
        entry.targets.empty() || entry.zone ? std::span{&no_node, 1} : std::span{entry.targets};
    if (targets.size() <= few_targets_max) {
        out.bits(targets.size() - 1, target_count_bits);
    } else {  // no list of two begins with no_node
        out.bits(1, target_count_bits);
        out.bits(static_cast<std::uint64_t>(no_node), target_bits);
        out.number(targets.size() - few_targets_max - 1);
    }
    std::ranges::for_each(targets, [&](NodeId target) { bits(out, target, target_bits); });
}

void code_targets(BitReader& in, Entry& entry) {
    std::size_t count = in.bits(target_count_bits) + 1;
    if (count == 2 && static_cast<NodeId>(BitReader{in}.bits(target_bits)) == no_node) {
        std::ignore = in.bits(target_bits);
        count = in.number_up_to(targets_max - few_targets_max - 1) + few_targets_max + 1;
    }
    items(in, entry.targets, count, [&](NodeId& target) { bits(in, target, target_bits); });
    std::erase(entry.targets, no_node);
}

void code_address(auto& io, auto& entry) {
    code_targets(io, entry);
    bits(io, entry.waited_s, waited_bits);
    maybe(io, entry.if_quiet_since, [&](auto& index) { number(io, index, {log_index_max, index_order}); });
}

// No earlier release set the zones' or the subject's flag without the address's. So the first of those
// announces a try's tag with no address. The second announces one with an address, and the tag's own flag
// then stands for the subject.
unsigned flags_of(Head head) {
    if (!head.has_try_tag) {
        return head.fields;
    }
    if ((head.fields & address_field) == 0) {
        return head.fields | zones_field;
    }
    const bool has_subject = (head.fields & subject_field) != 0;
    return (head.fields & ~(address_field | tag_field)) | subject_field | (has_subject ? tag_field : 0U);
}

Head head_with(unsigned flags) {
    if ((flags & (address_field | subject_field)) == subject_field) {
        const unsigned fields = flags | address_field | tag_field;
        return {(flags & tag_field) != 0 ? fields : fields & ~subject_field, false, true};
    }
    if ((flags & (address_field | zones_field | tag_field)) == (zones_field | tag_field)) {
        return {flags & ~zones_field, false, true};
    }
    return {flags};
}

MessageKind write_head(BitWriter& out, Head head) {
    if (head.is_compressed) {
        out.bits(compressed_mark, compressed_mark_bits);
    } else if (head.fields == 0 || head.fields == address_field) {
        return head.fields == 0 ? MessageKind::plain : MessageKind::addressed;
    }
    out.flag(!head.is_brief);
    head.is_brief ? out.flag(head.fields == brief_targeted) : out.bits(flags_of(head), field_bits);
    return MessageKind::extended;
}

Head read_extended_head(BitReader& in) {
    if (!in.flag()) {
        return {in.flag() ? brief_targeted : brief_broadcast, true};
    }
    return head_with(static_cast<unsigned>(in.bits(field_bits)));
}

Head read_head(BitReader& in, MessageKind kind) {
    if (kind != MessageKind::extended) {
        return {kind == MessageKind::addressed ? address_field : 0U};
    }
    Head head = read_extended_head(in);
    if (head.fields == address_field) {
        head = read_extended_head(in);
        head.is_compressed = true;
    } else if (head.fields == 0) {
        in.fail();
    }
    return head;
}

void code_one_target(auto& io, auto& entry) {
    const NodeId target =
        number(io, entry.targets.empty() ? no_node : entry.targets.front(), {.order = brief_target_order});
    if (target != no_node) {
        set(io, entry.targets, std::vector{target});
    }
    number(io, entry.waited_s, {.order = brief_waited_order});
}

void code_brief_fields(auto& io, Head head, auto& entry) {
    bits(io, value(io, entry.retry_tag), retry_tag_bits_min);
    if (head.fields == brief_targeted) {
        code_one_target(io, entry);
        // Those fields come to an odd number of bits, so an earlier release has padded them with a zero.
        if (flag(io, head.has_try_tag)) {
            code_tag_end(io, entry);
        }
    }
}

void code_fields(auto& io, Head head, auto& entry) {
    if (head.has(tag_field)) {
        head.has_try_tag ? code_try_tag(io, entry) : code_former_tag(io, value(io, entry.retry_tag));
    }
    if (head.has(address_field)) {
        code_address(io, entry);
    }
    if (head.has(expiry_field)) {
        code_times(io, entry);
    }
    if (head.has(zones_field)) {
        code_zones(io, entry);
    }
    if (head.has(subject_field)) {
        text(io, entry.subject);
    }
}

// A usual span has a start, and is on no other clock. Any other is announced by a width of 0.
void code_span(auto& io, auto& span, Stamp stamp) {
    const auto steps = [&](auto count, unsigned order) { return number(io, count, {span_steps_max, order}); };
    const auto start_of = [](Stamp end, Stamp width, Stamp step) {
        return width == 0 ? std::nullopt : std::optional{end - (width - 1) * step};
    };
    const auto ticks_back = [&](Stamp time) { return stamp - std::min(time, stamp); };
    const Stamp to_end = steps(ticks_back(span.end) / span_step, span_end_order);
    const Stamp width = span.start ? (ticks_back(*span.start) + span_step - 1) / span_step - to_end + 1 : 0;
    const Stamp usual_width = steps(span.on_clocks.empty() ? width : 0, span_width_order);
    if (usual_width == 0) {
        list(io, span.on_clocks, {clock_spans_max}, [&](auto& other) {
            bits(io, other.clock, clock_name_bits);
            set(io, other.end, unzigzag(steps(zigzag(other.end), clock_span_end_order)));
            const Stamp ticks = steps(other.start ? other.end - *other.start + 1 : 0, span_width_order);
            set(io, other.start, start_of(other.end, ticks, 1));
        });
    }
    const Stamp end = set(io, span.end, stamp - to_end * span_step);
    set(io, span.start,
        start_of(end, span.on_clocks.empty() ? usual_width : steps(width, span_width_order), span_step));
}

void code_topic(auto& io, auto& topic) {
    const auto usual = std::ranges::find(usual_topics, topic) - usual_topics.begin();
    if (const auto place = bits(io, static_cast<std::size_t>(usual), usual_topic_bits);
        place < usual_topics.size()) {
        set(io, topic, usual_topics.at(place));
        return;
    }
    std::string word = topic == message_topic ? "" : topic;
    text(io, word);
    set(io, topic, word.empty() ? std::string{message_topic} : word);
}

// One unit, by its id or by its name, and nothing else.
bool has_brief_address(const Entry& entry) {
    const bool is_by_id = !entry.by_name && entry.roster_number == 0;
    return !entry.zone && entry.targets.size() == 1 && !entry.if_quiet_since && entry.quiet_zones.empty() &&
           entry.subject.empty() && (is_by_id || entry.wording == Wording{});
}

void code_spanned_address(auto& io, auto& entry) {
    if (flag(io, has_brief_address(entry))) {
        code_one_target(io, entry);
        if (flag(io, entry.by_name)) {
            set(io, entry.wording, Wording{});
            number(io, entry.roster_number);
        }
        return;
    }
    code_address(io, entry);
    if (flag(io, has_zones(entry))) {
        code_zones(io, entry);
    }
    if (entry.zone) {
        if (const LogIndex shown_at = number(io, entry.zone->shown_at.value_or(0), {log_index_max});
            shown_at > 0) {
            set(io, entry.zone->shown_at, shown_at);
        }
    }
    if (flag(io, !entry.subject.empty())) {
        text(io, entry.subject);
    }
}

std::optional<std::string> span_fault(const Entry& entry) {
    if (!entry.span) {
        const bool needs_span = entry.urgent || entry.giver || !entry.topic.empty();
        return needs_span ? std::optional{"a topic, a giver or urgency needs a span"} : std::nullopt;
    }
    const auto is_within = [](Stamp limit) {
        return [limit](const auto& span) {
            const Stamp start = span.start.value_or(span.end);
            return start <= span.end && start >= -limit && span.end <= limit;
        };
    };
    if (!is_within(Stamp{1} << (packed_stamp_bits_max - 1))(*entry.span) ||
        entry.span->on_clocks.size() > clock_spans_max ||
        !std::ranges::all_of(entry.span->on_clocks, is_within(2 * clock_offset_max))) {
        return "the span ends before it starts, or is out of range";
    }
    if (!entry.zone && entry.targets.empty()) {
        return "only a command with targets has a span or a topic";
    }
    if (const std::optional<std::string> fault = short_text_fault(entry.topic)) {
        return "the topic " + *fault;
    }
    if (!entry.passed_by.empty() || !entry.overtaken.empty() || (entry.zone && !entry.zone->except.empty()) ||
        (entry.retry_tag && try_tag_of(entry).value_or(TryTag{.is_remainder = true}).is_remainder)) {
        return "a command with a span has fields of an earlier release";
    }
    return std::nullopt;
}

void code_spanned_fields(auto& io, Head head, auto& entry) {
    flag(io, entry.urgent);
    code_topic(io, entry.topic);
    code_span(io, value(io, entry.span), entry.stamp);
    maybe(io, entry.giver, [&](auto& giver) {
        flag(io, giver.is_token);
        bits(io, giver.name, giver_name_bits);
        bits(io, giver.count, giver_count_bits);
    });
    if (flag(io, try_tag_of(entry).has_value())) {
        code_try_tag(io, entry);
    }
    code_spanned_address(io, entry);
    if (head.has(expiry_field)) {
        code_times(io, entry);
    }
}

void code_body(auto& io, Head head, auto& entry) {
    if (head.has_span()) {
        code_spanned_fields(io, head, entry);
    } else {
        head.is_brief ? code_brief_fields(io, head, entry) : code_fields(io, head, entry);
    }
}

}  // namespace

std::size_t proof_bytes(ProofKind kind, std::size_t targets) {
    if (kind == ProofKind::macs) {
        return targets * mac_bytes;
    }
    return kind == ProofKind::signature ? signature_bytes : 0;
}

std::optional<std::string> command_body_fault(const Entry& entry) {
    const std::vector<NodeId>& targets = entry.targets;
    if (payload_on_air(entry).empty()) {
        return "a command needs at least one byte";
    }
    if (targets.size() > targets_max) {
        return fmt::format(
            "a command may name {} units at most, and this names {}; one zone alone may be of any size",
            targets_max, targets.size());
    }
    if (std::ranges::count(targets, no_node) > 0) {
        return "a target is a node's id, from 1 to 65535";
    }
    if (std::optional<std::string> fault = address_fault(entry)) {
        return fault;
    }
    if (std::optional<std::string> fault = span_fault(entry)) {
        return fault;
    }
    if (entry.if_quiet_since > log_index_max) {
        return "the condition's index is past any log";
    }
    if (entry.payload.size() > command_bytes_max) {
        return fmt::format("a command is {} bytes at most, and this is {}", command_bytes_max,
                           entry.payload.size());
    }
    if (const std::optional<TryTag> tag = try_tag_of(entry);
        tag ? packed(*tag) != entry.retry_tag : entry.retry_tag.value_or(0) >> retry_tag_bits_max != 0) {
        return "the retry tag is too long";
    }
    if (entry.unseen && (!try_tag_of(entry) || entry.unseen > unseen_max)) {
        return "'unseen' is too large, or has no retry tag";
    }
    if (entry.long_wait_s > carried_seconds_max || entry.expires_after_s > carried_seconds_max ||
        entry.lead > carried_lead_max) {
        return "the wait, the expiry or the lead is too long";
    }
    if (entry.proof.bytes.size() != proof_bytes(entry.proof.kind, targets.size())) {
        return "the proof has the wrong length";
    }
    return std::nullopt;
}

Draft seal(const Entry& entry) {
    BitWriter out;
    Head head = head_of(entry);
    head.is_compressed = !entry.compressed.empty();
    const MessageKind kind = write_head(out, head);
    code_body(out, head, entry);
    out.raw(payload_on_air(entry));
    out.raw(entry.proof.bytes);
    return {kind, std::move(out).take()};
}

Entry open_entry(LogIndex index, const StoredEntry& stored) {
    Entry empty{.index = index,
                .console = stored.console,
                .stamp = stored.stamp,
                .hash = stored.hash,
                .verdict = stored.repeat_of ? Verdict::repeat : stored.verdict.value_or(Verdict::applies),
                .repeat_of = stored.repeat_of > LogIndex{0} ? stored.repeat_of : std::nullopt};
    Entry entry = empty;
    BitReader in{stored.body};
    const Head head = read_head(in, stored.kind);
    code_body(in, head, entry);
    const ByteView rest = in.rest();
    const std::size_t proof_length = proof_bytes(head.proof(), entry.targets.size());
    if (!in.ok() || rest.size() <= proof_length || span_fault(entry)) {
        // No console seals such a body. Were one ordered, every node would hand over the same empty entry.
        return empty;
    }
    const ByteView proof = rest.last(proof_length);
    (head.is_compressed ? entry.compressed : entry.payload).assign(rest.begin(), proof.begin());
    if (head.is_compressed) {
        entry.payload = unpacked(entry.compressed, stored.dictionary);
    }
    entry.proof = {head.proof(), {proof.begin(), proof.end()}};
    return entry;
}

ProofKind proof_kind_of(const StoredEntry& stored) {
    BitReader in{stored.body};
    return read_head(in, stored.kind).proof();
}

bool has_tag_or_address(const StoredEntry& stored) {
    BitReader in{stored.body};
    const Head head = read_head(in, stored.kind);
    return head.has_span() || (head.fields & (tag_field | address_field)) != 0;
}

}  // namespace emberline

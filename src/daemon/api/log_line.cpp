#include "daemon/api/log_line.h"

#include <nlohmann/json.hpp>
#include <set>

#include "core/base/names.h"
#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

Proof proof_in(const nlohmann::json& entry) {
    const std::string name = entry.value("proof", "none");
    const std::optional<ProofKind> kind = from_name<ProofKind>(name, proof_kind_names);
    if (!kind) {
        throw InputError(in_quotes(name) + " is no kind of proof");
    }
    const std::string digits = entry.value("proof_base64", "");
    return {*kind, digits.empty() ? Bytes{} : from_base64(digits)};
}

std::uint64_t from_hex(const std::string& text) {
    const std::optional<std::uint64_t> value = from_hex_name(text);
    return value ? *value : throw InputError(in_quotes(text) + " is not 16 hexadecimal digits");
}

template <typename T>
void read_if_given(const nlohmann::json& document, const char* key, std::optional<T>& value) {
    if (const auto field = document.find(key); field != document.end() && !field->is_null()) {
        value = field->get<T>();
    }
}

// An entry that does not unpack has no payload, but keeps its place in the log.
void read_payload(const nlohmann::json& document, Entry& entry) {
    if (document.contains("compressed_base64")) {
        entry.compressed = from_base64(document.at("compressed_base64"));
    }
    if (const std::string digits = document.at("payload_base64");
        entry.compressed.empty() || !digits.empty()) {
        entry.payload = from_base64(digits);
    }
}

void read_address(const nlohmann::json& document, Entry& entry) {
    std::optional<std::string> zone;
    std::optional<std::string> subject;
    read_if_given(document, "zone", zone);
    read_if_given(document, "subject", subject);
    if (zone) {
        entry.zone = ZoneAddress{*zone, document.at("zone_size"), document.at("zone_except")};
        read_if_given(document, "zone_shown_at", entry.zone->shown_at);
    }
    entry.subject = subject.value_or("");
    entry.quiet_zones = document.value("quiet_zones", std::vector<NameCode>{});
    entry.passed_by = document.value("passed_by", std::vector<NameCode>{});
    entry.by_name = document.value("by_name", false);
    if (const auto wording = document.find("wording"); wording != document.end()) {
        entry.wording = Wording{wording->at("zones"), wording->at("members"), wording->at("numbered")};
    }
    entry.roster_number = document.value("roster_number", AdminNumber{0});
    entry.overtaken = document.value("overtaken", std::vector<RetryTag>{});
}

// A zone's members are no part of its entry.
void read_superseding(const nlohmann::json& document, Entry& entry) {
    std::optional<std::set<NodeId>> units;
    read_if_given(document, "superseded_at", units);
    if (units) {
        entry.superseded_at.assign(units->begin(), units->end());
    }
    if (!entry.zone && !entry.superseded_at.empty()) {
        units.value().insert(entry.targets.begin(), entry.targets.end());
        entry.targets.assign(units.value().begin(), units.value().end());
    }
    entry.superseded_by = document.value("superseded_by", std::vector<LogIndex>{});
    entry.may_be_superseded = document.value("may_be_superseded", false);
}

std::optional<Duration> duration_in(const nlohmann::json& document, const char* key) {
    constexpr double seconds_max = 1e12;  // a Duration holds nine times as much
    std::optional<double> seconds;
    read_if_given(document, key, seconds);
    if (!seconds || std::abs(*seconds) > seconds_max) {
        return std::nullopt;
    }
    return std::chrono::round<Duration>(std::chrono::duration<double>{*seconds});
}

// A line of an earlier release has only `expired`, which also stands for "unknown".
Freshness freshness_in(const nlohmann::json& document) {
    return {.age_min = duration_in(document, "age_min_s").value_or(Duration{}),
            .age_max = duration_in(document, "age_max_s"),
            .age = duration_in(document, "age_s"),
            .since_stamp = duration_in(document, "since_stamp_s"),
            .expiry = from_name<Expiry>(document.value("expiry", ""), expiry_names)
                          .value_or(document.value("expired", false) ? Expiry::unknown : Expiry::live),
            .catch_up = document.at("catch_up"),
            .before_installation = document.value("before_installation", false),
            .is_surely_before_installation = document.value("vs_installation", "") == "before"};
}

}  // namespace

// The topic that a line gives an entry with no span is only what its words suggest.
void read_giving(const nlohmann::json& document, Entry& entry) {
    if (const nlohmann::json span = document.value("span", nlohmann::json{}); !span.is_null()) {
        read_if_given(span, "start", entry.span.emplace(Span{.end = span.at("end")}).start);
        for (const nlohmann::json& other : span.value("on_clocks", nlohmann::json::array())) {
            entry.span->on_clocks.push_back({.clock = other.at("clock"), .end = other.at("end")});
            read_if_given(other, "start", entry.span->on_clocks.back().start);
        }
        entry.topic = document.at("topic").is_null() ? "" : document.at("topic");
        entry.urgent = document.at("urgent");
    }
    if (const nlohmann::json giver = document.value("giver", nlohmann::json{}); !giver.is_null()) {
        entry.giver = Giver{giver.at("name"), giver.at("count"), giver.at("token")};
    }
}

LogLine parse_log_line(std::string_view line) {
    try {
        const auto document = nlohmann::json::parse(line);
        LogLine parsed{.mesh = MeshId{from_hex(document.at("mesh"))},
                       .entry = {.index = document.at("index"),
                                 .console = document.at("console"),
                                 .stamp = document.at("stamp"),
                                 .hash = from_hex(document.at("hash")),
                                 .targets = document.at("targets").get<std::vector<NodeId>>(),
                                 .waited_s = document.at("waited_s")},
                       .freshness = freshness_in(document)};
        read_payload(document, parsed.entry);
        read_address(document, parsed.entry);
        read_giving(document, parsed.entry);
        read_superseding(document, parsed.entry);
        read_if_given(document, "if_quiet_since", parsed.entry.if_quiet_since);
        read_if_given(document, "expires_after_s", parsed.entry.expires_after_s);
        read_if_given(document, "long_wait_s", parsed.entry.long_wait_s);
        read_if_given(document, "lead", parsed.entry.lead);
        read_if_given(document, "retry_tag", parsed.entry.retry_tag);
        read_if_given(document, "unseen", parsed.entry.unseen);
        parsed.entry.proof = proof_in(document);
        parsed.entry.authenticated = document.value("authenticated", false);
        parsed.entry.verdict = from_name<Verdict>(document.at("verdict").get<std::string>(), verdict_names)
                                   .value_or(Verdict::unknown);
        parsed.record = record_in(document);
        return parsed;
    } catch (const nlohmann::json::exception& error) {
        throw InputError("not an entry of a log in JSON Lines: " + printable(error.what()));
    }
}

}  // namespace emberline

// One node's whole protocol, with no I/O, clock or hidden chance: events in, effects out.
#pragma once

#include <memory>
#include <string>

#include "core/ip/greeting.h"
#include "core/ip/stream.h"
#include "core/port/disk.h"
#include "core/service/census/link_map.h"
#include "core/service/census/unit_status.h"
#include "core/service/console/command.h"
#include "core/service/event/event.h"
#include "core/service/read/delivery.h"
#include "core/service/roster/roster_log.h"
#include "core/status/status.h"
#include "core/time/unbroken_time.h"
#include "core/transport/transport.h"

namespace emberline {

class OwnCommands;

struct Effects {
    std::optional<Send> send;
    std::optional<WriteBatch> write;
    std::vector<CommandUpdate> updates;
    // Entries that just joined the saved, gapless prefix. Read them with Node::read().
    std::optional<IndexRange> delivered;
    ip::StreamEffects streams;
};

enum class IpLinks : std::uint8_t { off, on };

struct TakenReport {
    Outcome standing{};  // the first report on an entry stands
    WriteId write = 0;   // it outlives a restart once Node::is_durable() says so
};

struct OrdersInForce {
    std::map<LogIndex, Bytes> records;    // the signed orders and enrolments that have counted
    bool is_whole = false;                // none is missing, up to the log's tip
    std::uint64_t founding_revision = 0;  // as NodeRoster::revision()
    FormerRoster past;                    // for a successor that inherits the delivered log
};

// The records that installation writes into a founder's empty data folder; none for other nodes.
[[nodiscard]] Records founding_records(const NodeConfig& config);

class Node {
public:
    // `seed` must differ in every boot: the boot's id and its nonces come from it.
    // Throws InputError if the records are of another disk format, mesh or node.
    Node(NodeConfig config, Recovered recovered, const LogReader& log, Seed seed, Instant now,
         const TransportFactory& transport = make_transport, IpLinks links = IpLinks::off);
    ~Node();
    Node(const Node&) = delete;
    Node& operator=(const Node&) = delete;

    SubmitResult submit(Instant now, Submission submission);
    // For a host whose clock stood still and then jumped: that command was really submitted this late. Call
    // it before any other event with the new time.
    void postdate(Ticket ticket, Instant submitted);
    // Another console is about to get a try of it, so this one can no longer call it expired.
    void offer_command(Ticket ticket);
    // Clients still wait for these, so no later submission pushes them out of the history. Replaces the last
    // list.
    void keep_commands(std::vector<Ticket> tickets);
    // Refuses further commands, sends those queued, then leaves the view, so that nobody waits for this
    // console when it is switched off. sign_on() or a restart undoes it.
    void sign_off(Instant now);
    void sign_on(Instant now);
    // Makes an idle order move, so that the status soon has evidence from now or later, unless it is cut off.
    void renew_evidence(Instant now);
    // This node's application has acted on a delivered entry that names it. Nothing if there is no such
    // entry. A failure may have a reason, which is a short text or throws InputError.
    std::optional<TakenReport> report_outcome(Instant now, LogIndex index, Outcome outcome,
                                              std::string reason = {});
    // What its application says of this unit, until it says more or the node restarts. Throws InputError.
    void report_state(UnitState state);
    // What its host must know of that state after a restart. The node reads none of it.
    WriteId save_positions(Bytes positions);
    // Tells the consoles, outside the order. Nothing if too many wait here. Throws InputError.
    std::optional<RaisedEvent> raise_event(Instant now, const std::string& text);
    // Somebody looks at this console's table of units. One who is `eager` waits for the census, and wants a
    // newer one.
    void want_census(Instant now, bool eager);
    // Somebody at this console looks at an entry, and lacks the outcomes of `open`. fate_of() tells what
    // comes.
    void want_outcomes(Instant now, const Entry& entry, std::span<const Receipt> open);
    // Any node calls a new census. roll() has those who answer it, rising, once it has ended.
    void call_roll(Instant now);
    void want_links(Instant now);  // at a console: ask every unit whom it hears
    // A technician's order: give up the history that this node lacks, and deliver from the present on.
    // It stands once that write is durable. Nothing at a console that might give up retry keys with it.
    std::optional<WriteId> start_at_present(Instant now);
    // This console puts the authority's orders in the log, unless it restarts first. Any node takes an order
    // to go on, and a history that it is to begin. Gives the reason for a refusal.
    [[nodiscard]] std::optional<std::string> carry_orders(Instant now, std::span<const Bytes> signed_orders);

    void on_frame(Instant now, const Reception& reception);
    void on_noise(Instant now, Noise noise);
    void on_send_skipped(Instant now);
    void on_timer(Instant now);
    // Releases the frames, acceptances and deliveries that waited for this write.
    void on_durable(Instant now, WriteId write);
    void on_write_failed(Instant now, WriteId write, std::string cause);

    // Only with IP links on. They are as in core/ip.
    [[nodiscard]] ip::Greeting greeting() const;
    // For a peer that has no key in common with this node. It gets no wrap if it is revoked.
    [[nodiscard]] ip::Greeting second_greeting(const ip::Greeting& peer) const;
    void on_link_refused(Instant now, const ip::Greeting& theirs, bool has_dialled);
    void on_stream_opened(Instant now, ip::StreamId stream, const ip::Session& session);
    void on_stream_closed(Instant now, ip::StreamId stream);
    void on_packet(Instant now, ip::StreamId stream, ByteView packet);
    void on_part_of_packet(Instant now, ip::StreamId stream);

    // Call these after every event, and after read() has found nothing.
    [[nodiscard]] Effects take_effects();
    [[nodiscard]] std::optional<Instant> next_deadline() const;
    [[nodiscard]] RadioSettings radio_settings() const;
    // For a radio that must authenticate what it adds to a frame. The first is in use.
    [[nodiscard]] const MeshKeys& mesh_keys() const;

    // The rest are its readers.
    [[nodiscard]] bool is_durable(WriteId write) const;
    // It has delivered all that any node had when this boot began. Until then its disk may be an old one, so
    // the end of its log, and a ticket that it does not know, prove nothing.
    [[nodiscard]] bool is_caught_up() const;
    [[nodiscard]] LogIndex first_index() const;  // above 1 after a late start
    // Of the delivered entries, those up to this one belong to earlier incidents.
    [[nodiscard]] LogIndex incident_began_at() const;
    // All that an entry means here. If the disk has lost it, the node starts to refill it.
    [[nodiscard]] service::Reading read(Instant now, LogIndex index, const service::Interest& interest = {});
    // The same with its proof checked, for a host that has time for that between frames.
    [[nodiscard]] std::optional<Entry> entry(LogIndex index);
    // While this holds, the host calls judge_on() between other events. That gives true when a reader that
    // got NotYet::judging should ask again.
    [[nodiscard]] bool is_judging() const;
    [[nodiscard]] bool judge_on(Instant now);
    // False past the point of an order to go on, where it takes a Cursor.
    [[nodiscard]] bool names_one_entry(LogIndex index) const;
    // Of a delivered entry, or of the one before the first. Nothing if the disk has lost it, as above.
    [[nodiscard]] std::optional<LogHash> hash_at(LogIndex index);
    // The delivered entry after that place follows from that hash.
    [[nodiscard]] bool continues(LogPosition position);
    [[nodiscard]] std::optional<ProofCheck> proof_check(const Entry& entry);  // as in its Delivery
    [[nodiscard]] bool has_damaged_entries() const;  // among those that it has delivered
    [[nodiscard]] EntrySearch::Progress advance(EntrySearch& search);
    [[nodiscard]] std::optional<std::string> filter_fault(const EntryFilter& filter) const;
    [[nodiscard]] Freshness freshness(Instant now, const Entry& entry) const;
    // A command of this console's, unless it has left the history.
    [[nodiscard]] std::optional<CommandReport> command(Ticket ticket) const;
    [[nodiscard]] std::vector<CommandReport> commands(std::size_t count_max) const;  // newest first
    // The report that stands, unless it is too old to be kept.
    [[nodiscard]] std::optional<Outcome> reported_outcome(LogIndex index) const;
    [[nodiscard]] const OwnCommands& own_commands() const;
    [[nodiscard]] const Bytes& saved_positions() const;
    // This node raised it, and no console is known to have it yet.
    [[nodiscard]] bool is_event_waiting(EventId id) const;
    // At a console, in the order in which they came. If `after` is among them, only the later ones.
    [[nodiscard]] std::vector<HeardEvent> events(Instant now, std::optional<EventCursor> after = {}) const;
    [[nodiscard]] bool awaits_census() const;
    [[nodiscard]] std::optional<std::vector<NodeId>> roll() const;
    // At a console: those on its roster, in its log or in a census, rising.
    [[nodiscard]] std::vector<NodeId> units() const;
    [[nodiscard]] std::set<NodeId> consoles() const;  // that are neither retired nor revoked
    [[nodiscard]] UnitStatus unit(Instant now, NodeId id);
    [[nodiscard]] LastCommand fate_of(Entry entry, NodeId unit) const;
    [[nodiscard]] LinkSurvey links(Instant now) const;
    [[nodiscard]] OrdersInForce orders_in_force() const;
    [[nodiscard]] const RosterLog& roster() const;
    // What this node knows of a history that it would begin now. The register adds the rest, and signs.
    [[nodiscard]] History next_history() const;
    // A host that has seen it paused for so long, under whatever causes, says so.
    [[nodiscard]] NodeStatus status(Instant now, Duration paused_for = {}) const;
    // Nothing until this boot follows a clock that the order uses.
    [[nodiscard]] std::optional<UnbrokenTime> unbroken_time(Instant now) const;

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace emberline

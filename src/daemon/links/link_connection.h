#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>

#include "daemon/host/node_host.h"
#include "modem/host_port.h"

namespace emberline {

// One TCP connection of an IP link: its greetings, its TLS session, and then the packets of its stream. The
// greetings and packets each follow their length, in four bytes, lowest first.
class LinkConnection : public std::enable_shared_from_this<LinkConnection> {
public:
    struct Host {
        NodeHost& node;
        boost::asio::ssl::context& tls;
        LinkCounters& counters;
    };
    // It is called once when the stream opens, if it does, and once when the connection ends, with the
    // reason.
    using Watcher = std::function<void(LinkConnection&, const std::string& fault)>;

    LinkConnection(const Host& host, ip::StreamId id, Watcher watcher);

    // With `after`, it hangs up unless the peer has a later key than that one.
    void dial(const HostPort& place, std::optional<KeyNumber> after);
    void answer(boost::asio::ip::tcp::socket socket);
    void send(ByteView packet);
    void end(const std::string& fault);

    [[nodiscard]] ip::StreamId id() const { return id_; }
    [[nodiscard]] bool is_open() const { return is_open_; }
    [[nodiscard]] bool has_opened() const { return has_opened_; }
    [[nodiscard]] const ip::Session& session() const { return session_; }
    [[nodiscard]] const std::string& address() const { return address_; }

private:
    using Step = void (LinkConnection::*)();

    // A handler that runs `next` unless the connection has ended, or ends it for an error.
    [[nodiscard]] auto then(auto next);
    void expect_progress();
    void read_framed(auto& stream, std::size_t bytes_max, Step next);
    void write_greeting(const ip::Greeting& greeting, Step next);
    void read_greeting(Step next);
    // Into `theirs_`. False if it is none, and the connection has then ended.
    [[nodiscard]] bool take_greeting();
    void take_keys();
    void tell_of_refusal();

    // The steps, in their order.
    void await_answer() { read_greeting(&LinkConnection::hear_answer); }
    void hear_answer();
    void hear_call();
    void choose_key();
    void await_wrap() { read_greeting(&LinkConnection::hear_wrap); }
    void hear_wrap();
    void open();
    void read_packet();
    void hear_packet();
    void write_waiting();

    Host host_;
    ip::StreamId id_;
    Watcher watcher_;
    boost::asio::ssl::stream<boost::asio::ip::tcp::socket> stream_;
    boost::asio::steady_timer patience_;
    std::string address_;

    std::optional<KeyNumber> after_;
    MeshKeys keys_;  // as its greeting named them
    ip::Greeting ours_;
    ip::Greeting theirs_;
    ip::SharedKey shared_key_{};
    ip::Session session_;
    bool is_open_ = false;
    bool has_opened_ = false;
    bool has_ended_ = false;

    Bytes incoming_;
    Bytes leaving_;
    Bytes waiting_;  // the node bounds it, by the peer's acknowledgements
};

}  // namespace emberline

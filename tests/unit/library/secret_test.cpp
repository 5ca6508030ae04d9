// The format of the cluster secret, the order of the proofs, and rotation.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "library/net/handshake.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const std::string kOld = "the-old-secret-of-the-cluster";
const std::string kNew = "the-new-secret-of-the-cluster";

class Secret : public Testbed {
 protected:
  Process& process_ = world_.start_process("node");
};

TEST_F(Secret, ShortSecretIsRefusedByEveryRole) {
  const auto is_refused = ThrowsMessage<std::invalid_argument>(HasSubstr("at least 16"));
  for (const std::string& secret : {std::string("x"), std::string(15, 'x'), kOld + "\nx"}) {
    EXPECT_THAT([&] { Tracker(process_, {.secret = secret}); }, is_refused);
    EXPECT_THAT([&] { Source(process_, {.domain = {"h", "p"}, .secret = secret}); }, is_refused);
    EXPECT_THAT([&] { Loader(process_, {.secret = secret}); }, is_refused);
    EXPECT_THAT([&] { FleetWatcher(process_, {.trackers = {{}}, .secret = secret}); }, is_refused);
  }
  EXPECT_NO_THROW(Tracker(process_, {.secret = std::string(16, 'x')}));
  EXPECT_THROW(Tracker(process_, {.secret = "\n"}), std::invalid_argument);
}

TEST_F(Secret, ServerSendsNoProofToAClientWithoutTheSecret) {
  net::Handshake client(process_, net::Side::kClient, kNew);
  net::Handshake server(process_, net::Side::kServer, kOld);
  const net::Handshake::Step step = server.handle_message(client.create_greeting());
  EXPECT_EQ(step.reply.value().proof(), "");
  EXPECT_THAT(step.error, HasSubstr("different cluster secret"));
  EXPECT_THAT(client.handle_message(*step.reply).error, HasSubstr("different cluster secret"));
}

TEST_F(Secret, RepeatedMessagesOfAnEarlierHandshakeAuthenticateNothing) {
  net::Handshake client(process_, net::Side::kClient, kOld);
  net::Handshake server(process_, net::Side::kServer, kOld);
  const proto::Handshake greeting = client.create_greeting();
  const auto proof = client.handle_message(server.handle_message(greeting).reply.value()).reply;
  EXPECT_EQ(server.handle_message(proof.value()).error, "");
  EXPECT_TRUE(server.is_complete());

  net::Handshake later_server(process_, net::Side::kServer, kOld);
  std::ignore = later_server.handle_message(greeting);
  EXPECT_NE(later_server.handle_message(*proof).error, "");
  EXPECT_FALSE(later_server.is_complete());
}

TEST_F(Secret, NodesConnectIfTheyHaveOneSecretInCommon) {
  const std::vector<std::string> steps{kOld, kOld + "\n" + kNew, kNew + "\r\n" + kOld + "\n", kNew};
  for (std::size_t source_step = 0; source_step < steps.size(); ++source_step) {
    Rank& rank = start_rank(
        {.domain = {"host/0", "pod/" + std::to_string(source_step)}, .secret = steps[source_step]});
    for (const std::string& secret : steps) {
      const std::set<std::string> pair{steps[source_step], secret};
      EXPECT_EQ(transfer_request(rank, start_consumer({.secret = secret})).has_value(),
                pair == (std::set{kOld, kNew}));
    }
  }
}

TEST_F(Secret, CommentLineIsNoSecret) {
  const auto get_error = [&](const std::string& client_secret, const std::string& server_secret) {
    net::validate_secret(client_secret);
    const net::Handshake client(process_, net::Side::kClient, client_secret);
    net::Handshake server(process_, net::Side::kServer, server_secret);
    return server.handle_message(client.create_greeting()).error;
  };
  for (const std::string comment :
       {"# The secret of the fleet\n", "#0123456789abcdef0123\r\n", " \t# An indented comment\r",
        "\xEF\xBB\xBF# After a byte order mark\n", "// The secret of the fleet\n",
        "; The secret of the fleet\n", "#\n"}) {
    EXPECT_THAT(get_error(comment + kOld, comment + kNew), HasSubstr("different")) << comment;
    EXPECT_EQ(get_error(comment + kNew, kNew), "") << comment;
    EXPECT_THAT([&] { net::validate_secret(comment); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("comment")));
  }
  EXPECT_EQ(get_error("//0123456789abcdef+base64=", "//0123456789abcdef+base64="), "");
}

TEST_F(Secret, EachOfSeveralSecretsMustBeAToken) {
  for (const std::string line :
       {"/* rotated on 2027-01-10 */", "//rotated-2027-01-10", "Rotated in January by operations",
        "-----BEGIN PRIVATE KEY-----", "--------------------", "====================",
        "[production-secrets]", "kvhandoff_secret:", "environment=production"}) {
    EXPECT_THAT(
        [&] { Tracker(process_, {.secret = fmt::format("# A comment\r\n\n{}\n{}", line, kOld)}); },
        ThrowsMessage<std::invalid_argument>(HasSubstr("line 3 ")))
        << line;
  }
  for (const std::string line :
       {"0123456789abcdef", "//0123456789abcdef+Base6==", "-0123456789abcdef_Base64",
        "123e4567-e89b-12d3-a456-426614174000"}) {
    EXPECT_NO_THROW(net::validate_secret(fmt::format("{}\n{}", line, kOld))) << line;
  }
  EXPECT_NO_THROW(net::validate_secret("# A comment\nA passphrase, which is the only secret!\n"));
}

using KnownIssueOfSecret = Secret;

TEST_F(KnownIssueOfSecret, LabelOfOneWordIsASecret) {
  EXPECT_NONFATAL_FAILURE(EXPECT_ANY_THROW(net::validate_secret("rotated-2027-01-10\n" + kOld)),
                          "validate_secret");
}

TEST_F(Secret, Utf16TextIsRefused) {
  std::string text = "\xFF\xFE";
  for (const char character : "# The secret of the fleet\r\n" + kNew) text += {character, '\0'};
  EXPECT_THAT([&] { net::validate_secret(text); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("UTF-16")));
}

}  // namespace
}  // namespace kvhandoff::simulation

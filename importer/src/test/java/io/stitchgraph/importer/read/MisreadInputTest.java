package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that could be stored wrongly without a message. {@link #parseCase} describes the notation. */
class MisreadInputTest extends InputTestBase {
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '^', textBlock = """
            node|banned¶a:1|true¶a:2|false => --bans => a:1
            node banned¶a:1 true¶a:2 false => --bans => a:1
            0baf79ba¶22dfdf46¶522ee6f3 => --bans --no-header => 0baf79ba 22dfdf46 522ee6f3
            1c0d2cd1,abuse¶239d4a54,manual review¶3e4af7ce,device => --bans --node-column=1 => 1c0d2cd1 239d4a54 3e4af7ce
            merchant,terminal¶a1z34x6b,c9q87w5d => --source-column=1 --target-column=2 => a1z34x6b-c9q87w5d
            Ban report,March¶id,banned¶1001,true¶1002,false => --bans --node-column=1 => 1001
            Ban report,March¶id,email¶1001,a@b => --bans --node-column=1 --header --skip-lines=1 => 1001
            Ban report¶username,email¶alice,a@b¶bob,b@b => --bans --node-column=1 --header => alice bob
            User Name,Reason¶alice,device¶bob77,fraud => --bans --node-column=1 --header --skip-lines=0 => alice bob77
            User Name,Reason¶alice,device¶bob77,fraud¶carol12,device => --bans --node-column=1 --header => alice bob77 carol12
            Ban report,March¶username,banned¶alice,yes¶bob,no => --bans --node-column=1 --header --skip-lines=1 => alice
            User Name,Reason¶alice,device¶bob77,fraud¶carol12,fraud => --bans --node-column=1 --header => alice bob77 carol12
            Ban report,,March¶Created,2027-01-09,admin¶id,note,state¶5001,a,x¶5002,b,y => --bans --node-column=1 --header => 5001 5002
            Merchant Name,Evidence¶Acme Ltd,CB-1001¶Best Deals,card¶M-5001,CB-1003 => --bans --node-column=1 --header --delimiter=, => Acme Ltd Best Deals M-5001
            cus_NffrFeUfNV2Hib,card¶cus_OabcDeUfNV3Hic,abuse => --bans --node-column=1 => cus_NffrFeUfNV2Hib cus_OabcDeUfNV3Hic
            cus_JYUc8j4ZPaYEAP¶cus_I4UeTgxP6x6e7l => --bans => cus_JYUc8j4ZPaYEAP cus_I4UeTgxP6x6e7l
            account_id,reason¶5001,"chargebacks:¶total 1,200 EUR"¶5002,x => --bans --node-column=account_id --multi-line-fields => 5001 5002
            carol1987¶alice¶dave1987¶bob¶e@x.com => --bans --no-header => carol1987 alice dave1987 bob e@x.com
            handle¶dave1987¶bob¶e@x.com¶f@x.com => --bans --header => dave1987 bob e@x.com f@x.com
            handle,reason¶alice,fraud¶carol,device => --bans --node-column=1 --header => alice carol
            alice,fraud¶carol,banned => --bans --node-column=1 --no-header => alice carol
            2027-01-09¶account_id¶u17¶u18 => --bans => u17 u18
            suspects¶22dfdf46¶522ee6f3 => --bans --header => 22dfdf46 522ee6f3
            {"source":1,"target":2,"node":null,"banned":null} => => 1-2
            {"source":null,"target":null,"node":"a:1","banned":true} => => a:1
            Account ID¶1¶2 => --bans --node-prefix=a: => a:1 a:2
            user_id¶auth0|1¶auth0|2 => --bans => auth0|1 auth0|2
            address:1 Main St¶address:2 Elm St => --bans => address:1 Main St address:2 Elm St
            account:1¶device:Pixel 7 => --bans => account:1 device:Pixel 7
            bob7¶bob8¶bob7¶ann => --bans --node-prefix=u: => u:bob7 u:bob8 u:ann
            ```csv¶a:1¶a:2¶```¶ => --bans => a:1 a:2
            ```¶{"source":"a","target":"b"}¶``` => => a-b
            \uFEFFa:1¶\uFEFFa:2¶\uFEFF"a:3" => --bans => a:1 a:2 a:3
            {"source":1,"target":2}¶\uFEFF{"source":3,"target":4} => => 1-2 3-4
            street,account,card,device¶"# 12, Elm",1,2,3 => LINKS => a:1-c:2 a:1-d:3
            card,account,device¶#N/A,1,3 => LINKS => a:1-d:3
            source,target¶"#1",2 => => #1-2
            source,target¶a:1,b:1¶# a:2,b:2¶# checked, twice¶## part 2¶a:3,b:3 => --comments => a:1-b:1 a:3-b:3
            source,target¶# a 5 inch,"screen¶1,2¶# ends here"¶3,4 => --comments => 1-2 3-4
            source,target,type¶a1,c1,paid¶a2,d1¶ => --ragged-rows => a1-c1/paid a2-d1
            account,note,card,device¶1,"a, b, c¶x, y",2,3 => LINKS => a:1-c:2 a:1-d:3
            source,target¶\u00A0a:1\u200B,b:1¶"a:2",b:2\u00A0 => => a:1-b:1 a:2-b:2
            source,target¶" a",1.001 => --verbatim-keys => ^a-1.001^
            a,b¶ip:192.168.100.200,mac:00:00:5e:00:53:01 => --source-column=a --target-column=b => ip:192.168.100.200-mac:00:00:5e:00:53:01
            ^% bip unweighted¶5 6^ => --source-prefix=u: --target-prefix=d: => u:5-d:6
            account,card,device¶1,2,3¶guest,,abc => LINKS => a:1-c:2 a:1-d:3 a:guest-d:abc
            a:1,b:1¶a:2,b:2¶a:3,ua:Moz (X11; rv:1) => => a:1-b:1 a:2-b:2 a:3-ua:Moz (X11; rv:1)
            a:1|address:12 Elm St, Leeds => => a:1-address:12 Elm St, Leeds
            a:1,\tb:1¶a:2,\tb:2 => => a:1-b:1 a:2-b:2
            Ban report,March¶id,email¶1001,a@b => --bans --node-column=1 --header => 1001
            9 3¶1 2¶2 3 => => 9-3 1-2 2-3
            account_id,reason¶1,"see case¶4711"¶2,"refund of¶12.50"¶3,x => --bans --node-column=account_id --multi-line-fields => 1 2 3
            account,card,device,street¶1,2,3,"12 Elm St¶Floor 2, Unit 14, 62701"¶4,5,6,x => LINKS => a:1-c:2 a:1-d:3 a:4-c:5 a:4-d:6
            source,target,details¶a:1,c:1,"{¶ ""tags"": [1,2,3],¶ ""to"": [""x"",""y"",""z""]¶}" => => a:1-c:1
            account_id,note¶5001,"refund of¶1,200"¶5002,x => --bans --node-column=account_id --multi-line-fields => 5001 5002
            node,banned,note¶a:1,true,"see below¶Reason: fraud, twice" => => a:1
            email¶a@example.com¶b@proton.email¶c@example.com => --bans => a@example.com b@proton.email c@example.com
            user¶user:superuser¶device:iphone => --bans => user:superuser device:iphone
            id¶cus_Zq81LmXw0pTr4K¶cus_LTC7CRr9iu00id => --bans --header => cus_Zq81LmXw0pTr4K cus_LTC7CRr9iu00id
            user_id¶alice¶bob77¶mike1985user => --bans --header => alice bob77 mike1985user
            device:iphone¶device:2021device => --bans => device:iphone device:2021device
            id¶a@example.com¶b@ucm.madrid => --bans --header => a@example.com b@ucm.madrid
            5001¶# ticket FRAUD-1234¶# case #1234¶# Q1-2026¶# see https://example.com/FR-1234¶5002 => --bans --comments => 5001 5002
            a@example.com¶# ask fraud@example.com¶b@example.com => --bans --comments => a@example.com b@example.com
            account_id,address¶5001,"John Doe¶12, Rue de Rivoli¶Paris"¶5003,x => --bans --node-column=account_id --multi-line-fields => 5001 5003
            a,f¶b,f => --no-header => a-f b-f
            a:1,1¶a:2,0 => --source-column=1 --target-column=2 --target-prefix=c: --verbatim-keys => a:1-c:1 a:2-c:0
            account_id¶51¶52card => --bans --verbatim-keys => 51 52card
            {"node":"a:1","banned":true,"source":"chargeback"} => --skip-missing => a:1
            {"node":"a:1","banned":true,"source":"a:1","target":"c:1"} => --bans => a:1
            {"node":"a:1","banned":true,"source":"a:1","target":"c:1"} => --source-column=source --link=target => a:1-c:1
            node,banned¶a:1,true¶a:2,false => --source-column=1 --target-column=2 => a:1
            node,banned¶a:1,1 => --source-column=from --target-column=to --source-prefix=a: --type=paid => a:1
            node,peer,banned¶a:1,c:1,true => --source-column=node --target-column=peer => a:1-c:1
            source,source_type,target¶1,user,2¶5,shop,2 => --source-prefix= --target-prefix= => 1-2 5-2
            account,card,device,street¶1,2,3,"12 Elm St¶2, 14, 62701, USA"¶4,5,6,x => LINKS --multi-line-fields => a:1-c:2 a:1-d:3 a:4-c:5 a:4-d:6
            ^# nodes: 4, edges: 2¶a:1,b:1¶a:2,b:2^ => => a:1-b:1 a:2-b:2
            user:auth0|7,card:7¶user:auth0|ab8,card:8 => => user:auth0|7-card:7 user:auth0|ab8-card:8
            account_id,device_id¶1,0a1b2c3d4e5f6071¶2,1234567890123456¶3,0a1b2c3d4e5f6072 => => 1-0a1b2c3d4e5f6071 2-1234567890123456 3-0a1b2c3d4e5f6072
            ^# account_id card_id¶a1 c1¶a2 c1¶# account_id card_id¶a3 c3^ => => a1-c1 a2-c1 a3-c3
            account_id,card_id¶a1,c1¶# account, card¶a2,c2 => --comments => a1-c1 a2-c2
            address¶12 Elm St¶14 Elm St => --bans => 12 Elm St 14 Elm St
            {"node":"a:1","banned":true} => --bans => a:1
            a:1¶# removed a:2¶# a:3¶# exported 2026-03-04¶a:4 => --bans --comments => a:1 a:4
            1 2¶# 12345 6¶# see case 7¶3 4 => --comments => 1-2 3-4
            source,target¶a:1,b:1¶# enda:2,b:2 => --comments => a:1-b:1
            source,target¶1,2¶# endsource,target¶3,4 => --comments => 1-2 3-4
            {"source":1,"target":2}¶#{"source":3,"target":4}¶// old: {"source":5,"target":6} => => 1-2
            """)
    void readsUnambiguousInput(String content, String arguments, String expectedRecords) throws IOException {
        RecordSink sink = parseCase(content, arguments);
        assertThat(sink.getBadRowCount()).as("%s", messages).isZero();
        assertThat(formatRecords(sink)).isEqualTo(expectedRecords);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '^', textBlock = """
            day,account,card,device¶mon,1,2,3¶########,4,5,6 => LINKS => a:1-c:2 a:1-d:3 => in:3: cannot tell whether the line is a comment
            street,account,card,device¶Elm,1,2,3¶# 12 Oak,4,5,6 => LINKS => a:1-c:2 a:1-d:3 => in:3: cannot tell whether the line is a comment
            account card device country¶1 2 3 DE¶4 5  DE¶ => LINKS => a:1-c:2 a:1-d:3 => in:3: expected 4 fields but found 3
            account,card,device,country¶1,2,3,DE¶4,5,FR¶ => LINKS => a:1-c:2 a:1-d:3 => in:3: expected 4 fields but found 3
            account,card,device,country¶1,2,3,DE¶4,5,6 => LINKS => a:1-c:2 a:1-d:3 => in:3: expected 4 fields but found 3
            item,account,card,device¶pen,1,2,3¶"tv,4,5,6¶ink,5,6,7¶55",7,8,9 => LINKS => a:1-c:2 a:1-d:3 => stray quote
            source,target,note¶ann,bob,x¶cy,di,"x¶ed,flo,y" => => ann-bob => stray quote
            {"account":1,"card":2,"device":3}¶{"account":4,"card":5,"device":false} => LINKS => a:1-c:2 a:1-d:3 => in:2: the field 'device' must be
            {"account":1,"card":2,"device":3}¶{"Account":4,"card":5,"de_vice":6} => LINKS => a:1-c:2 a:1-d:3 => another spelling
            {"account":1,"card":2,"device":3}¶{"user":4,"pan":5} => LINKS => a:1-c:2 a:1-d:3 => no key field
            {"id":"a:1"}¶…{"id":"a:2","banned":false} => --bans --node-column=id => a:1 => has a ban state
            {"source":1,"target":2}¶{"source":3,"target":"4.11111E+15"} => => 1-2 => formatted number
            {"node":"a:1","banned":true}¶{"node":"a:2.0","banned":true} => => a:1 => formatted number
            a:1¶a:2¶a:3¶a:4|true => --bans => a:1 a:2 a:3 => one key or several fields
            a:1¶a:2 chargeback => --bans => a:1 => one key or several fields
            a:1,b:1¶a:2,b:2¶a:3|b:Elm St, Leeds => => a:1-b:1 a:2-b:2 => one key or several fields
            account_id¶1¶a:2 => --bans --node-prefix=a: --header => a:1 => prefix twice
            account,card,device,amount¶1,2,3,4.25¶5,6,9.99¶ => LINKS => a:1-c:2 a:1-d:3 => in:3: expected 4 fields but found 3
            account,card,device,amount¶1,2,3,4¶5,6,20¶ => LINKS => a:1-c:2 a:1-d:3 => in:3: expected 4 fields but found 3
            account_id¶5001 chargeback¶5002 => --bans --node-prefix=a: => a:5002 => one key or several fields
            case,account_id¶101,1¶# 102,2¶103,3 => --bans --node-column=account_id => 1 3 => in:3: cannot tell whether the line is a comment
            source,target,note¶1,2,x¶3,4,"x¶guest,kiosk,y" => => 1-2 => stray quote
            source,target,note¶1,2,x¶3,4,"x¶Ann Lee,kiosk,y" => => 1-2 => stray quote
            account_id,reason¶5001,"fraud¶5002, chargeback¶5003, TV 27"¶5004,x => --bans --node-column=account_id => 5004 => stray quote
            at,case,user,note¶2026-03-04 12:00:01,51,ann,"see¶2026-03-04 12:00:02,52,bob,TV 27"¶2026-03-04 12:00:03,53,cy,x => --bans --node-column=user => cy => stray quote
            account_id,name,reason¶5001,ann,"fraud¶5002,bob"¶5003,cy,x => --bans --node-column=account_id => 5003 => stray quote
            source,note,target¶a:1,"x,c:1¶a:2, y", c:2¶a:3,z,c:3 => => a:3-c:3 => stray quote
            {"source":1,"target":2}¶{"source":3,"target":4,"node":"3","banned":true} => => 1-2 => of an edge and of a ban change
            source,target¶a:1,b:1¶# enda:2,b:2¶a:3,b:3 => => a:1-b:1 a:3-b:3 => in:3: cannot tell whether the line is a comment
            source,target¶1,2¶# checked, twice3,4 => => 1-2 => in:3: cannot tell whether the line is a comment
            1 2¶# end of part3 4¶5 6 => => 1-2 5-6 => in:2: cannot tell whether the line is a comment
            a:1¶# end of lista:2¶a:3 => --bans => a:1 a:3 => in:2: cannot tell whether the line is a comment
            account_id¶5001¶# end.5002 => --bans => 5001 => in:3: cannot tell whether the line is a comment
            {"source":1,"target":2}¶# end{"source":3,"target":4} => => 1-2 => in:2: invalid JSON
            node¶------¶a:1¶a:2 => --bans --header => a:1 a:2 => a ruler
            account,card,device¶1,2,3¶4,5,False => LINKS => a:1-c:2 a:1-d:3 a:4-c:5 => a key is a boolean
            account,card,device,is_fraud¶1,2,3,true¶4,2,false¶ => LINKS => a:1-c:2 a:1-d:3 => expected 4 fields but found 3
            account,card,device,risk¶1,2,3,none¶4,2,none¶ => LINKS => a:1-c:2 a:1-d:3 => expected 4 fields but found 3
            source,target,note¶5001,7001,"a¶12, 7002, b"¶5003,7003,c => => 5003-7003 => stray quote
            node¶a:1¶a:2¶(2 rows) => --bans => a:1 a:2 => a quote or a bracket
            """)
    void reportsRowAndKeepsOthers(String content, String arguments, String expectedRecords, String expectedMessage)
            throws IOException {
        RecordSink sink = parseCase(content, arguments);
        assertThat(sink.getBadRowCount()).as("%s", messages).isOne();
        assertThat(messages.toString()).contains(expectedMessage);
        assertThat(formatRecords(sink)).isEqualTo(expectedRecords);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "card:4.11111E+15",
                "4.11111E15",
                "card:1.001",
                "1'001",
                "-1.0",
                "=\\\"007\\\"",
                "card:１２",
                " card:1",
                "card: 1",
                "card:1\u00A0",
                "address:1\u00A0Main St",
                "card:1\uFEFFcard:2",
                "device:########",
                "```"
            })
    void reportsAlteredKeyInEveryFormatButKeepsItInExport(String key) throws IOException {
        String edge = "{\"source\":\"a:1\",\"target\":\"" + key + "\"";
        assertThat(parseText(edge + "}").getBadRowCount()).isOne();
        assertThat(parseText(edge + "}", "--source-column=source", "--link=target")
                        .getBadRowCount())
                .isOne();
        assertThat(parseText("source,target\na:1,\"" + key.replace("\\\"", "\"\"") + "\"", "--target-column=target")
                        .getBadRowCount())
                .isOne();
        assertThat(edges).isEmpty();
        String export = edge + ",\"type\":\"link\",\"version\":1}\n{\"end\":true,\"version\":1,\"edgeCount\":1}";
        assertThat(parseText(export).getEdgeCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '^', textBlock = """
            a:1|true¶a:2|false => --bans => separates the fields or is part of the keys
            ann chargeback¶bob abuse => --bans --no-header => separates the fields or is part of the keys
            ^% bip unweighted¶5 6¶6 7^ => => different kinds of ids
            ^# account_id card_id¶5 6¶6 7^ => => different kinds of ids
            node,reason,banned¶a:1,abuse,true => --source-column=1 --target-column=2 => this is a ban list
            node,banned¶ac:de:48:00:11:22,true => --source-prefix=a: --target-prefix=c: => do not apply to a ban list
            node,banned¶a:1,true¶…6001,true => --source-prefix=a: --target-prefix=c: => do not apply to a ban list
            node,banned¶1,true => --source-prefix=a: --target-prefix=c: => do not apply to a ban list
            account_id,banned¶a:1,1¶a:2,0 => --source-column=1 --target-column=2 => booleans instead of keys
            a:1,t¶a:2,f => => booleans instead of keys
            5001,Y¶5002,N => --no-header => booleans instead of keys
            account,blocked¶a:1,1¶a:2,1 => --source-column=1 --target-column=2 => booleans instead of keys
            a:1,true¶a:2,true => --source-column=1 --link=2 => booleans instead of keys
            3 2¶1 2¶2 3 => => counts of nodes and edges
            'account','card','device'¶'1','2','3' => LINKS => pass --quote
            5001,77,d1¶5002,78,d2 => LINKS => pass the numbers of the columns
            0,1¶5001,77¶5002,78 => => header or data
            5001,1772582400¶5002,1772582400 => => Unix times
            a:1,b:1¶source,target,type¶a:2,b:2,paid => => data or a title
            source,target,node,banned¶a:1,c:1,,¶,,a:1,True => --skip-missing => columns of edges and of ban changes
            12 Elm St¶address¶14 Oak Rd => --bans --node-column=address => data or a title
            abuse,5001¶reason,account_id¶abuse,u17 => --bans --node-column=account_id => data or a title
            b8af79ba¶account_id¶22dfdf46 => --bans => header or data
            source,target¶string,string¶1z34x6,9q87w5¶2z34x7,8q87w4 => => another header
            username,banned¶bob,false => --bans --node-column=1 --no-header => omit --no-header
            alice,fraud¶carol,banned => --bans --node-column=1 => header or data
            Ban report,,March 2027¶id,email,blocked¶alice,a@b,TRUE¶bob,b@b,FALSE => --bans --node-column=1 --header => --banned-column 3
            Sperrliste;Januar¶username;banned¶alice;WAHR¶bob;FALSCH => --bans --node-column=1 --header => --skip-lines 1
            Ban report,March¶id,banned¶1001,true¶1002,false => --bans --node-column=1 --no-header => omit --no-header
            Ban report,March¶id,banned¶alice,banned¶bob,cleared => --bans --node-column=1 --header => another header
            Blocklist,,March¶id,email,blocked¶5001,a@b,True¶5002,b@b,False => --bans --node-column=1 --header => --banned-column 3
            Blocklist,March¶handle,blocked¶alice,true¶bob,false => --bans --node-column=1 --header => --skip-lines 1
            5001¶5002¶account_id¶u17¶u18 => --bans => another header
            b8af79ba¶522ee6f3¶22dfdf46 => --bans => header or data
            vGMpQKztkXwJ¶s9hJ3G1dQB56¶et1EJ2OD7ts5 => --bans => header or data
            ```¶a:1¶```¶Anything else? => --bans => Markdown code fence
            """)
    void refusesAmbiguousInputBeforeAnyEdge(String content, String arguments, String expectedMessage) {
        assertThatThrownBy(() -> parseCase(content, arguments)).hasMessageContaining(expectedMessage);
        assertThat(edges).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '^', textBlock = """
            account,card,device,amount¶1,2,3,4.5¶account,currency,card,device¶5,EUR,6,7 => LINKS => another header
            account,card,device¶1,2,3¶…card1,addr1,account¶5,6,7 => LINKS => another header
            account,card,device¶1,2,3¶Karte,Konto,Gerät¶5,6,7 => LINKS => another header
            account,card,device¶1,2,3¶1,2,3device,card,account¶5,6,7 => LINKS => another header
            source,target,type¶1,2,paid¶source,target,amount¶5,6,7 => => another header
            account_id,reason¶1,abuse¶account_id,banned¶5,false => --bans --node-column=account_id => another header
            account_id,card_id¶a1,c2¶…17,c3¶18,17 => => different kinds of ids
            account_id,card_id¶a:1,c:2¶…7,7 => => different kinds of ids
            {"account":"a1","card":"c2"}¶…{"account":7,"card":7} => --source-column=account --target-column=card => different kinds of ids
            source,source_type,target¶1,user,2¶…5,shop,2 => => gives the kind of each id
            {"source":1,"source_type":"user","target":2}¶…{"source":5,"source_type":"shop","target":2} => => gives the kind of each id
            account,card,amount¶1,2,1.5¶1,2,1.5account,amount,card¶5,20,7 => --source-prefix=account: --target-prefix=card: => another header
            ^# account_id card_id¶1 2¶# card_id account_id¶# today¶¶5 6^ => --source-prefix=account: --target-prefix=card: => another header
            source,target¶1,2¶# end of part 1target,source¶5,6 => => another header
            email¶a@example.com¶b@example.comemail¶c@example.com => --bans => another header
            device_id¶9f3c21d07a¶7b11e0c45ddevice_id¶20c9a7731e => --bans => another header
            source,target¶1,2¶3,4source,target¶5,6 => => another header
            node¶user:u1¶user:u2node¶user:u3 => --bans => another header
            1 2¶…% bip¶5 6 => => different kinds of ids
            source,target,note¶1,Elm St,¶2,Oak St, Leeds, => => in:3: expected 3 fields but found 4
            account_id¶5001¶5002card_id¶77 => --bans => another header
            account¶u5028¶u5029account¶u77 => --bans => another header
            account_id¶51¶52account_id¶53 => --bans => another header
            ^# account_id card_id¶1 2¶…# card_id account_id¶5 6^ => --source-prefix=account: --target-prefix=card: => another header
            {"account":"a1","card":"c2"}¶{"node":"a1","banned":true}¶…{"account":7,"card":7} => --source-column=account --target-column=card => different kinds of ids
            """)
    void refusesFileAtLaterRow(String content, String arguments, String expectedMessage) {
        assertThatThrownBy(() -> parseCase(content, arguments)).hasMessageContaining(expectedMessage);
        assertThat(edges).isEmpty();
    }

    @Test
    void reportsUnterminatedRowAtEndOfBlock() throws IOException {
        String rows = "source,target\na:1,c\n" + "a:2,card:987654\n".repeat(600);

        assertThat(parseCase(rows.substring(0, 8192), null).getBadRowCount()).isOne();
        assertThat(edges).extracting(edge -> edge.target()).containsOnly("c", "card:987654");
        assertThat(parseCase(rows.strip(), null).getBadRowCount()).isZero();
    }

    @Test
    void reportsLastKeyThatIsShorterThanAllOthersUnlessItsLineEnds() throws IOException {
        String truncated = "source,target¶" + "a:1,card:1234¶a:1,card:5678¶".repeat(10) + "a:2,card:12";

        assertThat(parseCase(truncated, null).getBadRowCount()).isOne();
        assertThat(messages.toString()).contains("may be truncated");
        assertThat(formatEdges()).doesNotContain("a:2");
        assertThat(parseCase(truncated + "¶", null).getBadRowCount()).isZero();
    }

    @Test
    void readsShorterLastKeyOfAnotherType() throws IOException {
        RecordSink sink = parseCase("account:5000¶account:5001¶".repeat(15) + "card:77", "--bans");

        assertThat(sink.getBadRowCount()).isZero();
        assertThat(sink.getBans().getBannedNodes()).contains("card:77");
    }

    @Test
    void readsBanLineAfterSampleOfEdgesWithKinds() throws IOException {
        RecordSink sink = parseCase(
                "{\"source\":\"a:1\",\"source_type\":\"a\",\"target\":\"c:1\"}¶…{\"node\":\"a:1\",\"banned\":true}",
                null);

        assertThat(sink.getBadRowCount()).isZero();
        assertThat(sink.getBans().getBannedNodes()).containsExactly("a:1");
    }

    @Test
    void refusesNumericIdsOfTwoKindsThatOverlapAfterSample() {
        String rows = IntStream.range(1, 1000)
                .mapToObj(index -> index + "," + (index + 500) + "¶")
                .collect(Collectors.joining());
        assertThatThrownBy(() -> parseCase("account_id,card_id¶" + rows, "--source-column=1 --target-column=2"))
                .hasMessageContaining("different kinds of ids");
        assertThat(edges).isEmpty();
    }
}
